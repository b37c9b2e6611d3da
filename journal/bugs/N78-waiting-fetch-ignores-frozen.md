# N78: `fetch --after` refused a directory that had only the frozen tensors

**Found by.** An independent test of the client, by a model.

**Symptom.** It exited 2, while the same fetch without `--after` succeeded.

**Cause.** The check before the wait used the layout without the frozen tensors.

**Fix.** It uses the layout that the fetch will write.

**Test.** `test_waiting_fetch_completes_a_directory_of_frozen_tensors` in tests/test_checkpoint_directories.py, which fails with 0.4.0.

**Cost.** None.
