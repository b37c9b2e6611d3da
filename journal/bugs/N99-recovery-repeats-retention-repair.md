# N99: the restore of a 0.1.0 copy reverted a later `--keep-rounds` to `all`

**Found by** an independent test of restores, by a model.

**Symptom.** `recover` exited 0, and a limit that was set after the upgrade was gone. No round was deleted.

**Cause.** The copy had the ambiguous entry of [L13](L13-upgrade-loses-keep-all.md), so its leader repaired the retention again after the recovery.

**Fix.** A recovery cancels that repair if the lost log has recorded a change of the retention.

**Test.** `recovered_retention_needs_no_repair` in `crates/core/src/cluster/merge_tests.rs`.

**Cost.** None.
