# M40: A download stayed on a slow cache after one failed sample

**Found.** An independent test of the client, by a model. The aggregators were unreachable during the 3 s sample, and the download
never left the cache afterwards.

**Cause.** The sample's rate of 0 became the threshold for a slow cache.

**Fix.** A sample that times out with less than one block leaves the threshold unchanged. It is repeated once the download has run
twice as long.

**Test.** `test_download_leaves_a_slow_cache_once_the_aggregators_are_reachable` in `tests/test_download_outages.py`.

**Cost.** A site that reaches only its cache loses 3 s for each doubling of the download's duration.

## A delayed sample, in 0.5.0

**Symptom.** A lost SYN made the sample slow but not empty, and its rate stayed the threshold.

**Fix.** Every sample expires once the download has run twice as long, which replaces the rule for empty ones.

**Test.** `test_download_leaves_a_slow_cache_after_a_delayed_sample` in tests/test_download_outages.py, which fails with 0.4.0.

**Cost.** A download from a cache reads up to 0.5% from the aggregators for each doubling of its duration beyond 5 s, instead of once.
