# N181: a restore of the newer backup deleted a pinned round

**Found by** an independent test of restores, by a model.

**Symptom.** Retention deleted a round while its holders were down, and a backup followed. An older backup was restored with `--skip-silent`, the merge kept the round, and an operator pinned it.
A restore of the newer backup and a plain `recover` then deleted it and exited 0. If the round had the frozen tensors of later rounds, `recover` called those lost and advised `--discard-unrecoverable`.

**Cause.** No recovery undid a deletion in the restored state, although a merge can give a later log a round that its ancestor had deleted.

**Fix.** The new entry `Undelete` gives the round its manifest back, from the aggregators' record, before the later rounds are imported.

- A lost log that has every change of the restored one overrides any deletion.
- A diverged one overrides the retention for a pin that the restored log has not removed, and any deletion for [frozen tensors](N200-merge-reverts-independent-changes.md). The restored log's aggregators may have deleted their copies, so any other round would often be kept as lost.

The history's rows never change. If a round's row was written after its deletion, the state holds the manifest until the round is deleted again.

[N187](N187-restored-copy-removes-holders.md) is the same mistake for the removal of an aggregator.

**Test.** `test_copy_that_has_expired_a_round_recovers_it_if_a_merge_has_kept_it` in `tests/test_merges.py`, whose two cases fail on 0.5.0, and tests of hot, cold and unpinned rounds in `crates/core/src/cluster/merge_tests.rs`.

**Cost.** A new log entry, and a new field of the state. If every copy is gone, the round is kept and `status` reports it as lost until it is deleted.
