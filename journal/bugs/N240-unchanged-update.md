# N240: an untrained update was averaged

**Symptom.** A site submitted the base itself. With 9, 9 and the base 8, the round committed 8.67.

**Cause.** Nothing compared an update with its base.

**Fix.** `submit` refuses weights that equal the base and a delta of zeros. [The journal entry](../unchanged-updates.md) has the options and the cost.

**Tests.** tests/test_unchanged_updates.py, and `test_unchanged_...` in python/tests/test_ranks.py and python/tests/test_flower_strategy.py.

**Open.** Without a `fetch` of the base by the same user on the same machine, an update passes if its counters changed, or if the base is a widened result. Only the last fetch of a site
is recorded. An update that equals an older commit passes too, such as the initial model in the second round of sites. tests/known_issues/test_untrained_updates.py has the expected failures.

| Not built | Why |
|---|---|
| Download the slices that have no digest, until one differs | A correct site that trains only the last layers would download most of the model again |
| Compare with every kept commit | It costs a manifest for each, and retention soon deletes the initial model |
