# A2: concurrent `ca rotate` commands lost the CA key

**Found by** an independent test of keys and membership, by a model.

**How it showed.** `authority.toml` had a key that no coordinator had, and no later rotation succeeded.

**Cause.** Each command read the file, generated its own successor and saved it. One key stayed in the file, and the other reached the coordinators.

**Fix.** A command holds a lock from before it reads the file and the trusted CAs until it ends. The lock is `flock` on `.NAME.lock`, because each write
replaces the inode of the file itself. The second command waits and then rotates again, as it would in sequence. `node add` locks its directory in the same way.
The first version left the lock file in place, where it kept its owner through a `chown` of the profile.

**Test.** `test_concurrent_rotations_keep_the_ca_key` and `test_concurrent_node_additions_add_different_nodes` in `tests/test_renewal.py`.

**Cost and limits.** Two copies of a file get no exclusion. For a file system that refuses `flock`, see [N272](N272-failed-flock-ignored.md).
