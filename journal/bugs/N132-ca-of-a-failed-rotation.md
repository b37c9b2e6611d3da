# N132: `node add` signed with the CA of a failed rotation

**Found by** an independent test of the operator's tools, by a model. `ca rotate` failed at a stopped coordinator after it had saved a new CA in
one copy of `authority.toml`. A rotation with another copy succeeded. `node add` accepted the first copy, `ca status` listed nobody,
and after `ca retire` the node exited and could not be renewed.

**Cause.** N63's check compared only the number of CAs. Both new CAs have the same index and a valid signature of their predecessor.

**Fix.** `node add` first completes a handshake with some coordinator while it trusts only the file's last CA. That also refuses the file
before the second rotation. It changes no message, so it works with coordinators of earlier releases.

**Rejected.** `InstallAuthority` as the check would install a pending CA on one coordinator, and could split the coordinators between two CAs.

**Test.** `test_node_add_refuses_the_ca_of_a_failed_rotation` in `tests/test_keys.py`.

**Cost.** Once the CA has been rotated, `node add` dials each coordinator once. `renew --authority` is offline by design, and still trusts the file that it is given.
