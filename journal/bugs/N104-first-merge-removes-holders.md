# N104: the first of two lost logs removed the holders of the second's round

**Found by** an independent test of the fix of [N59](N59-merge-removes-holders.md), by a model.

**Symptom.** One lost log had removed two aggregators, and a second had committed a round on them. One recovery merged both, and the round was lost.

**Cause.** The first log had not diverged from the restored state, so its removals applied before the second log was merged.

**Fix.** All but the last merge defer the removals. The last one drains those aggregators that a merged log has, and revokes the others.

**Test.** `test_merge_drains_the_removed_holders_of_a_later_round[2]` in tests/test_merges.py.

**Cost.** As for N59, a drained aggregator's certificate stays valid until the operator removes it again.

**A regression of the first fix.** It also deferred a removal that both lost logs had, which an independent test, by a model, found. The entry now names the further
logs' nodes. `test_aggregator_that_both_lost_logs_removed_stays_removed` in tests/test_merges.py shows it.

**A later merge drained an aggregator that `node add` had kept.** A review by a model suspected it, and a unit test showed it: the other log still listed the deferred
removal. A merge now forgets one if either log has added that aggregator again since they diverged
(`merge_does_not_drain_an_aggregator_that_either_log_has_added_again`).
