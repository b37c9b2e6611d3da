# N20: a wrapper reset the server optimizer's state

**Found by.** An independent test of the Python package, by a model.

**Symptom.** Under a wrapper that clamps one array, `ShardfoldFedAdam` gave 0.002 where `FedAdam` gives 0.113.

**Cause.** Changed arrays are published, and a publish has no state.

**Fix.** The strategy refuses a changed result of a step with momentum.

**Not done.** Keeping the state needs a round that takes its result from one base and its state from another.

**Test.** `test_changed_result_does_not_reset_the_optimizer_state` in python/tests/test_flower_strategy.py.

**Cost.** Such wrappers work only without momentum.
