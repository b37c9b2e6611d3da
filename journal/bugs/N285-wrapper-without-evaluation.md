# N285: The last round of a Flower run stayed hidden under a wrapper that skips the evaluation

**Found by** an independent test of the clients, by a model. No release had it.

**Symptom.** The run's result was 3, and a site's `fetch` and a resumed run got 2. The wrapper's `configure_evaluate` returned no messages without calling the strategy's.

**Cause.** Since [N271](N271-mean-under-custom-wrapper.md), the result is published by a call after `aggregate_train`, and there was none.

**Fix.** Flower's loop always passes the evaluation's messages to the grid, even none. Under another strategy's `start`, the strategy observes that exchange, and publishes
the result at its end. An exchange inside one of the wrapper's methods does not count, because the noise may follow it.

**Test.** `test_result_is_published_if_a_wrapper_configures_no_evaluation` in python/tests/test_flower_evaluation.py.
