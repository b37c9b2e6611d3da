# M36: The staging directory outlived its round

**Found.** An independent test of the client, by a model. A killed `fetch` was repeated after its round was deleted. It gave
`expired`, and left a directory of the full size.

**Cause.** Only a download removed the directory, and the lookup of the round fails before it.

**Fix.** `fetch` and Python's `Client.fetch` remove it after `expired`, unless another process holds its lock.

**Test.** `test_repeated_fetch_of_a_deleted_round_removes_the_staged_files` in `tests/test_output_files.py`, which fails with
0.3.0.

**Cost.** None.
