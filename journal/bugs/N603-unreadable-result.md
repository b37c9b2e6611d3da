# N603: `load_result` failed for a site that may not read the last round

**Found by** a review of `ShardfoldCallback` before its release, by a model.

**Symptom.** With `--read-access contributors`, a site that was not in the last round waited up to 60 s, and then raised `not_invited` after a correct run.

**Cause.** A round's view does not say whether the site may read it, and `load_result` tried only the newest.

**Fix.** It logs the refusal and tries the next older round. It raises the error only if the site may read none.

**Test.** `test_result_is_the_newest_round_that_the_site_may_read` in python/tests/test_site_loop_checkpoints.py.
