# M33: two fetches wrote one output

**Found by** an independent test of the client's files, by a model.

**Symptom.** `mkdir OUTPUT` during a `fetch` let a second one run, and the older round won.

**Cause.** The staging directory, which has the lock, is beside a missing output and inside an existing one.

**Fix.** A fetch that stages inside the directory also checks the lock beside it.

**Test.** tests/test_checkpoint_directories.py, `test_fetch_into_a_new_directory_respects_the_lock_beside_it`.

**Cost.** None.
