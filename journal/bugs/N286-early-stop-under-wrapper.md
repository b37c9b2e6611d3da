# N286: The last round stayed hidden if a wrapper's `start` stopped early

**Found by** an independent test of the clients, by a model.

**Symptom.** With `should_stop`, no evaluation and a wrapper that changes nothing, a site's `fetch` and a resumed run got the round before the run's result.

**Cause.** `should_stop` runs after the strategy's last call, and an unchanged mean can still get its noise in the next `configure_train`.

**Fix.** Creating the strategy patches Flower's `Strategy.start` once, so that it passes a `StopObserver` in place of `should_stop`. When that returns true, the strategies
that trained in this round publish the result by the rule of a last round. A run without `should_stop` is unchanged.

| Rejected option | Reason |
|---|---|
| Publish because earlier means were passed on unchanged | Leaks under a wrapper that begins its noise later |
| Refuse `should_stop` under a wrapper | Refuses correct programs |
| Replace the local variable of the running `start` | Needs CPython's C API before Python 3.13 |
| Publish from a finalizer of the frame | Cannot raise, and also runs after an exception |

**Test.** `test_result_is_published_if_a_wrapper_stops_early_without_an_evaluation` and `test_early_stop_of_a_wrapper_publishes_what_its_last_round_would`
in python/tests/test_flower_evaluation.py.

**Limit.** The end of a user's own loop is not observable, and neither is a `start` that was called before the first strategy was created.
