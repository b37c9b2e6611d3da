# M8: two loops of one process shared a `state_directory`

**Found by.** An independent test of the Python package, by a model.

**Symptom.** One site submitted the other's saved update.

**Cause.** `lockf` excludes only other processes.

**Fix.** The process also lists its open directories by inode, and refuses a second use.

**Not done.** `flock` would be inherited by a data loader's processes, which can outlive a kill.

**Test.** `test_second_loop_of_a_process_is_refused_the_directory` in python/tests/test_site_loop_state.py.

**Cost.** None.
