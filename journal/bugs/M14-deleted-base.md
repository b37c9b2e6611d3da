# M14: the site loop waited for a deleted round

**Found by.** An independent test of the Python package, by a model.

**Symptom.** After `round delete` of the latest commit, restarted loops joined no round without a `--base`.

**Cause.** The loop took the preceding commit as the base, even if deleted or hidden.

**Fix.** It takes the latest round that it can download. If a round has no such base, it declines with a warning.

**Test.** `test_loop_trains_from_the_latest_kept_round` in python/tests/test_site_loop_start.py.

**Cost.** None.

**Failed attempt.** A loop that started while no round could be downloaded never looked at the rounds, and so did not decline. It now does
once its download has found no round for 2 s.
