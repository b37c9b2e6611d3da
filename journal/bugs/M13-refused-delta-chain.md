# M13: one refused delta kept a site out of later rounds

**Found by.** An independent test of the Python package, by a model.

**Symptom.** After one delta above a limit, the site missed 19 of 20 rounds.

**Cause.** The next delta was trained on top of it, and so was as large, and so on.

**Fix.** A delta above a limit takes those that were trained on top of it with it. They are neither applied nor offered.

**Test.** `test_delta_above_a_limit_takes_its_successor_with_it` in python/tests/test_site_loop_start.py.

**Cost.** The site loses its updates in flight.

**Failed attempt.** The refusal was first only in memory, so a restart could offer a successor. Their files are now deleted before the
refused update's.

## A delta without an offer, in 0.5.0

**Symptom.** A delta that became stale before any timely offer was never compared with the limits, and its successors committed. An
independent load test, by a model, reached that with a restart.

**Fix.** Before the loop discards a delta, it computes the statistics of an offer and compares them with the cluster's limits. Discarding
the successors of every stale delta was rejected, because they are valid updates.

**Test.** `test_delta_that_is_discarded_before_its_offer_is_compared_with_the_limits` in python/tests/test_site_loop_start.py, which fails
with 0.4.0, and `test_all_ranks_find_a_discarded_delta_above_a_limit` in test_ranks.py.

**Cost.** One more read of a discarded delta, if a limit is set.
