# N951: a counter that wraps around ended a site loop

**Found by** an independent test of clients, by a model, as a lead.

**Symptom.** In rounds of deltas, a queue's index such as MoCo's raised `InvalidValueError` once it fell from 48 to 8.

**Cause.** `submit` takes a lower counter for a difference from the base. The loop never subtracts from a copied tensor.

**Fix.** The loop's offers skip that check.

**Cost.** None. They save its download.

**Test.** `test_counter_that_wraps_around_is_submitted` in python/tests/test_site_loop_faults.py.
