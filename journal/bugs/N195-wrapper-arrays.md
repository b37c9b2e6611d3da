# N195: The arrays of two kinds of Flower wrapper gave a wrong model

**Found by** an independent test of the clients, by a model.

**Symptom.** Nodes trained from the round's arrays although a wrapper had put others into their messages. And arrays that a wrapper passed only to `configure_evaluate`,
such as a moving average, stayed the latest round, from which a resumed run continued.

**Cause.** The mod overwrote the message's arrays. The strategy took the argument of `configure_evaluate` for the global model, since [N158](N158-last-change-not-published.md)'s fix also without an evaluation.

**Fix.** The mod adds only the arrays that a message lacks. If Flower's loop still has the round's result, other arrays are published only for an evaluation, and the result again after it.

**Still open.** A wrapper that both changes the result and evaluates yet other arrays. The strategy cannot tell that from one that undoes its change for the nodes.
`test_changed_result_is_the_latest_round_if_other_arrays_are_evaluated` is the expected failure.

**Test.** `test_nodes_train_from_arrays_that_a_wrapper_puts_into_their_messages` and `test_arrays_that_a_wrapper_only_evaluates_are_not_the_latest_round` in python/tests/test_flower_strategy.py.

**Cost.** One more publish after such an evaluation, which usually replaces that of the next round.

**A gap of the first fix**, which an independent test, by a model, found: a subclass can replace `aggregate_evaluate`. `start` now also publishes the result before it returns.
