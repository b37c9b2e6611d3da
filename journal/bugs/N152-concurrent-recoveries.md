# N152: concurrent `recover` commands suspended the cluster again

**Found by** a model, while it checked the test of [N66](N66-delayed-recover.md).

**Symptom.** After five concurrent `recover --skip-silent`, the cluster was suspended again in 1 of 8 runs.

**Cause.** A request that had waited for the first recovery started another one, from reports that preceded it. That ended the timeline on which the leader already served.

**Fix.** A recovery does nothing if a timeline has begun since the election and the cluster is not suspended.

**Test.** `test_concurrent_recoveries_begin_one_timeline`.

**Cost.** None.
