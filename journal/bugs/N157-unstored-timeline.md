# N157: no `recover` ended the suspension

**Found by** an independent test of restores, by a model.

**Symptom.** The coordinators were lost just after they had begun a timeline. After each `recover` the cluster was suspended again, until every aggregator had restarted.

**Cause.** An aggregator follows a timeline before it has stored that timeline's head. No lost log that a recovery reads had that timeline, so the report stayed ahead of the state.

**Fix.** The `Recover` entry names the timelines that the aggregators follow, and ends an unknown one at version 0. A stored head of it still suspends the cluster.

**Test.** `test_recovery_ends_a_timeline_that_no_aggregator_has_stored`.

**Cost.** None.
