# M19: a resumed Flower run reordered the arrays

**Found by.** An independent test of the Python package, by a model.

**Symptom.** An app that reads arrays by position committed two of them swapped.

**Cause.** The cluster sorts tensors by name, and nothing kept the record's order.

**Fix.** The first run records the order and the ties in the model's metadata. Without a record, a node whose reply has another order
submits nothing. The strategy repeats the round in that order, which Flower's own strategies use too.

**Not done.** Without a record, as after a run of 0.3.0 or one whose initial arrays omit frozen tensors, an app that reads by position and
repeats the names that it received shows no order. It must pass its initial arrays once.

**Test.** `test_resumed_run_has_the_order_of_the_initial_arrays` and `test_run_without_a_recorded_order_takes_that_of_the_replies` in
python/tests/test_flower_strategy.py.

**Cost.** The record is a change of the model, so earlier rounds are no longer bases. Without it, one round can be trained twice.

**Failed attempt.** The node itself trained again. In a second test, by a model, the two trainings exceeded `timeout` in every round, and
replies without the frozen tensors were not compared.
