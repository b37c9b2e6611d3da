# N59: a merge removed the only holders of a committed round

**Found by** an independent test of operator tools, by a model.

**Symptom.** The lost log had removed two aggregators. They returned, a round committed on them after `--skip-silent`, and a plain `recover` revoked
both. The round was lost.

**Cause.** A merge took the union of the removals, which each log had checked only against its own rounds.

**Fix.** From feature version 5, if this log keeps a round that the lost one does not, each such aggregator that has run since the restore is drained
instead. `status` asks for its removal. Refusing the merge would not do, because a suspended cluster copies nothing.

With two lost logs, the loss remained: see [N104](N104-first-merge-removes-holders.md).

**Test.** `test_merge_drains_the_removed_holders_of_a_later_round` in tests/test_merges.py.

**Cost.** Its certificate stays valid until the operator removes it again.
