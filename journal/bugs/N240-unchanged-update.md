# N240: an untrained update was averaged

**Symptom.** A site submitted the base itself. With 9, 9 and the base 8, the round committed 8.67.

**Cause.** Nothing compared an update with its base.

**Fix.** `submit` refuses weights that equal the base and a delta of zeros. [The journal entry](../unchanged-updates.md) has the options and the cost.

**Tests.** tests/test_unchanged_updates.py, and `test_unchanged_...` in python/tests/test_ranks.py and python/tests/test_flower_strategy.py.

**Open.** Without a `fetch` of the base by the same user on the same machine, an update passes if its counters changed, or if the base is a widened result.
