# N158: A Flower wrapper's change of the last result was not published

**Found by** an independent test of the clients, by a model.

**Symptom.** With `fraction_evaluate=0`, the run returned the changed arrays, but `fetch` and a resumed run got the unchanged mean.

**Cause.** A change was published only for the next messages, and the last round had none.

**Fix.** `configure_evaluate`, which Flower calls in every round, publishes it also without messages.

**Test.** `test_last_change_of_a_result_is_published_without_an_evaluation` in python/tests/test_flower_strategy.py.

**Cost.** One more request in each round. A change under an optimizer with momentum now raises in the last round too.

**A regression of the first fix**, which an independent test, by a model, found: a wrapper that adds arrays of its own to the result, or casts it, failed with `LayoutMismatchError`.
Only a result with the round's names and sizes is published early (`test_arrays_that_a_wrapper_keeps_to_itself_are_not_published`, `test_result_that_a_wrapper_casts_is_not_published`).
