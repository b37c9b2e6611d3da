# N191: the site loop let rounds wait for their cutoffs after a skipped iteration

**Found by.** An independent test of the site loop with random publishes and rollbacks, by a model: 19 stalls in four runs of five minutes.

**Symptom.** Under staleness, an iteration did not submit while earlier updates were queued. A publish then made the loop discard those. The site
neither trained for nor declined as many rounds as it had discarded updates.

**Cause.** The skipped iteration reserved the round that was forecast at its start, and the loop waited to decline exactly that one.

**Fix.** Once no update is queued, the reservation moves down to the next round that awaits an offer.

**Test.** `test_iteration_without_submit_declines_the_round_of_a_discarded_update` in python/tests/test_site_loop_start.py.

**Cost.** None.
