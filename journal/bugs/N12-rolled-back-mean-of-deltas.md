# N12: the site loop loaded a rolled-back mean of deltas

**Found by.** An independent test of the Python package, by a model.

**Symptom.** It trained from that mean and committed it as weights.

**Cause.** Rollbacks were exempt from the check of a result's kind.

**Fix.** They are checked too, and so is the round from which a Flower run resumes.

**Test.** `test_rollback_to_a_mean_of_deltas_is_not_loaded` in python/tests/test_site_loop_start.py.

**Cost.** None.
