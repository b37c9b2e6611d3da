# M42: A column-major `.npz` member exceeded the memory bound

**Found.** An independent test of the client, by a model. `submit` of 200 MB took 419 MB.

**Cause.** The member was held in memory in both orders.

**Fix.** It is copied to a temporary file and converted in tiles of at most 16 MiB. Halving the largest axis keeps the runs long
in both orders.

**Test.** `test_submit_of_a_column_major_npz_stays_within_the_memory_bound` in `tests/test_update_files.py`, which also compares
the result. It fails with 0.3.0.

**Cost.** `TMPDIR` also holds the member that is being converted.
