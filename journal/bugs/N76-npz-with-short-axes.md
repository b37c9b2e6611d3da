# N76: A column-major `.npz` member with many short axes exceeded the client's memory bound

**Found by.** An independent test, by a model, which left it as a lead.

**Symptom.** `submit` took 340 MB for a BOOL tensor of shape `(2,) * 25`.

**Cause.** Tiles were split on the last of the longest axes, so each element was a run with its own list entry and system call.

**Fix.** A tile is split on the axis that leaves the longest runs in both orders.

**Test.** `test_submit_of_a_column_major_npz_stays_within_the_memory_bound` in tests/test_update_files.py, which fails with 0.4.0.

**Cost.** None.
