# M19: a resumed Flower run reordered the arrays

**Found by.** An independent test of the Python package, by a model.

**Symptom.** An app that reads arrays by position committed two of them swapped.

**Cause.** The cluster sorts tensors by name, and nothing kept the record's order.

**Fix.** The first run records the order and the ties in the model's metadata. Without a record, a node whose reply has another order
submits nothing. The strategy repeats the round in that order, which Flower's own strategies use too.

**Test.** `test_resumed_run_has_the_order_of_the_initial_arrays` and `test_run_without_a_recorded_order_takes_that_of_the_replies` in
python/tests/test_flower_strategy.py.

**Cost.** The record is a change of the model, so earlier rounds are no longer bases. Without it, one round can be trained twice.

**Failed attempt.** The node itself trained again. In a second test, by a model, the two trainings exceeded `timeout` in every round, and
replies without the frozen tensors were not compared.

## Replies that show no order, in 0.5.0

**Symptom.** Without a record, an app that reads by position and repeats the names that it received trained another array.

**Fix.** Nothing distinguishes that app from one that reads by name, so a node that replies in the order that it received submits nothing,
and the strategy raises. The new `array_names` gives the order without the arrays. A first run now also records an order that equals the
default.

**Test.** `test_run_whose_order_is_neither_recorded_nor_replied_needs_array_names` in python/tests/test_flower_strategy.py, which fails with
0.4.0.

**Cost.** An app that reads by name, and replies in the order that it received, also needs `array_names` on a model without a record. Nodes
of 0.4.0 still submit.
