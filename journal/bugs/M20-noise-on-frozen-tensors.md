# M20: differential privacy replaced frozen tensors

**Found by.** An independent test of the Python package, by a model.

**Symptom.** Frozen tensors changed in each round, and retention deleted the originals.

**Cause.** Flower's wrapper adds noise to every array, and the strategy published them all.

**Fix.** The strategy puts the frozen arrays back into the wrapper's record before it publishes. No site's data is in them.

**Test.** `test_noise_leaves_frozen_tensors_unchanged` in python/tests/test_flower_strategy.py.

**Cost.** None.
