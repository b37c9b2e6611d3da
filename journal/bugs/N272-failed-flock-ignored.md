# N272: Concurrent commands lost a key on a file system without `flock`

**Found by** a review of [A2](A2-concurrent-ca-rotate.md)'s fix, by a model.

**Symptom.** Where `flock` fails, as on some Lustre and NFS mounts, concurrent `ca rotate` commands left a key in `authority.toml` that no coordinator had.

**Cause.** Only `EWOULDBLOCK` counted as a lock that is not held.

**Fix.** Every failure of `flock` on the lock file is an error. If `flock` fails on a temporary file in the same directory, the lock is a directory of the same name.
`mkdir` is atomic, and each kind of lock excludes the other. The other locks (a node's data, `pid`, a site loop's state, `fetch`) already failed or had their own protocol.

The test found a second fault: those mounts also refuse `fsync` on a directory, so the command failed after it had replaced the file. `fetch`'s tolerance for that is now shared.

**Rejected.** Refusing such a file system would end the automatic renewal of the profiles on it. Keeping the newly created lock file as the lock would let a process
whose `flock` works take it for that of a killed command.

**Test.** `test_concurrent_rotations_keep_the_ca_key` and `test_lock_of_a_killed_command_is_named_in_the_error` in tests/test_limited_file_system.py.

**Cost and limits.** There, a killed command leaves its lock, which the next one's error names. A mount whose locks succeed but stay on one machine is not detected.
