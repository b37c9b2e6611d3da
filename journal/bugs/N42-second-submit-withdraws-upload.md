# N42: A second `submit` whose file failed withdrew the site's healthy upload

**Found by.** An independent test of the fixes, by a model.

**Symptom.** Two processes submitted one update. The file of one was truncated, and the site was dropped although the other was uploading.

**Cause.** The fix of N28 sent `Withdraw`, which drops the site and not the process.

**Fix.** The process closes its connections, stops its heartbeats and waits until the round has dropped or accepted the site. A publish,
which has one process, still withdraws. Tracking processes on the leader was rejected: a new leader or a paused process would need another
timer.

**Test.** `test_read_error_of_a_second_process_leaves_the_upload_of_the_first` in tests/test_update_files.py, which fails with 0.4.0.

**Cost.** After a read error, `submit` and the round wait for the site timeout, and the recorded reason is `dropped_silent`. A client of
0.4.0 still withdraws.
