# N50: `submit DIR` ignored a later save as rank files

**Found by.** An independent test of the client, by a model.

**Symptom.** After a distributed save into a subdirectory, the untrained model was committed.

**Cause.** The check for later saves read no tensor names from rank files, neither of the later save nor of the directory's own checkpoint.

**Fix.** It reads their headers.

**Test.** `test_later_save_is_refused` and `test_save_after_rank_files_is_refused` in tests/test_checkpoint_directories.py, which fail with
0.4.0.

**Cost.** None.
