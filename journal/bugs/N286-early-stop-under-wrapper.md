# N286: The last round stays hidden if a wrapper's `start` stops early (open)

**Found by** an independent test of the clients, by a model.

**Symptom.** With `should_stop`, no evaluation and a wrapper that changes nothing, a site's `fetch` and a resumed run get the round before the run's result. `expose_means=True` avoids it.

**Why it is open.** `should_stop` runs after the strategy's last call, and an unchanged mean can still get its noise in the next `configure_train`.
Publishing it because earlier means were passed on unchanged would leak under a wrapper that begins its noise later.

**Test.** The expected failure `test_result_is_published_if_a_wrapper_stops_early_without_an_evaluation` in python/tests/test_flower_evaluation.py.
