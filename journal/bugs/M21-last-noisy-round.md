# M21: the last round with noise was never published

**Found by.** An independent test of the Python package, by a model.

**Symptom.** Without evaluation on the nodes, the cluster lost a run's last round.

**Cause.** The mean was deleted at once, and its noisy form published only for the next message.

**Fix.** `configure_evaluate`, which Flower calls after each round, publishes it and then deletes the mean.

**Test.** `test_last_mean_is_published_with_its_noise` in python/tests/test_flower_strategy.py.

**Cost.** The mean stays on disk during that publish.
