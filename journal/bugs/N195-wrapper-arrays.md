# N195: The arrays of two kinds of Flower wrapper gave a wrong model

**Found by** an independent test of the clients, by a model.

**Symptom.** Nodes trained from the round's arrays although a wrapper had put others into their messages. And arrays that a wrapper passed only to `configure_evaluate`,
such as a moving average, stayed the latest round, from which a resumed run continued.

**Cause.** The mod overwrote the message's arrays. The strategy took the argument of `configure_evaluate` for the global model, since [N158](N158-last-change-not-published.md)'s fix also without an evaluation.

**Fix.** The mod adds only the arrays that a message lacks. What a wrapper passes to `configure_evaluate` is published only for an evaluation. The arrays of
Flower's loop are published after it, and the run's result at the end of `start`.

**Failed attempt.** The first fix compared the loop's arrays with the round's result, to tell a wrapper that evaluates other arrays from one that undoes its change for the
nodes. It took the evaluated arrays for the result if a wrapper did both. The run's result is now the latest round in either case.

**Test.** `test_nodes_train_from_arrays_that_a_wrapper_puts_into_their_messages`, `test_arrays_that_a_wrapper_only_evaluates_are_not_the_latest_round` and
`test_changed_result_is_the_latest_round_if_other_arrays_are_evaluated` in python/tests/test_flower_strategy.py.

**Cost.** One more publish after such an evaluation, which usually replaces that of the next round.

A wrapper may call neither the strategy's `start` nor its `aggregate_evaluate`. The strategy then publishes as [the grid returns the last reply](N285-wrapper-without-evaluation.md)
(`test_result_is_the_latest_round_if_a_wrapper_aggregates_its_evaluation_itself`).

If a node never replies, no such poll occurs. The patch of `Strategy.start` that observed `should_stop` therefore observes every return of `start` instead, and the strategy then publishes
the run's result (`test_result_is_published_if_a_node_never_replies_to_an_evaluation_of_a_wrapper` in python/tests/test_flower_evaluation.py).
