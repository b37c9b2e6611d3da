# N36: A repeated `backup restore --replace` deleted the replaced state

**Found.** A lead from an independent test of the operator's tools, by a model. After two runs, `raft.discarded` held the first
restore, and the coordinator's own state was gone.

**Cause.** There was one name for a discarded directory.

**Fix.** A restore renames an existing one to `raft.discarded.N`. A coordinator that discards its own state still keeps only the
last, so that a failing disk does not fill up.

**Test.** `test_repeated_restore_keeps_the_state_that_the_first_one_replaced` in `tests/test_output_files.py`, which fails with
0.3.0.

**Cost.** The operator deletes the numbered directories.
