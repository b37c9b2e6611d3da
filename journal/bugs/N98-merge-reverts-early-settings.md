# N98: a merge reverted settings that were changed before feature version 4

**Found by** an independent test of restores during a rolling upgrade, by a model.

**Symptom.** After a backup under 0.3.0, a change of `--max-norm`, an upgrade, `recover --skip-silent` and a merge, the limit was gone.

**Cause.** A merge took only the settings whose change the lost log had recorded, and logs record changes from feature version 4 on.

**Fix.** If the lost log has every entry that the restored one applied before that version, a setting without a record in either takes the lost log's value.

If both logs served before that version, the records of their actions say which changed a setting last. The leader adds those changes to the configuration in
the `Recover` entry, so the entry's effect is unchanged.

**Test.** `merge_keeps_changes_from_before_feature_version_4` and `merge_keeps_the_later_changes_if_both_logs_served_before_feature_version_4`, in
`crates/core/src/cluster/merge_tests.rs`.

**Cost.** The merge is gated on feature version 5.

**What failed.** The first fix took each whole site from the lost log, with its outdated count of consecutive drops. The restored count now stays
(`merge_keeps_the_drop_counts_of_the_restored_log`). The second also took actions beyond the lost log's stored head, whose values its configuration
lacks. The simulator's `--restores` showed that.

**Logs of 0.2.0.** Its aggregators stored no actions, but its coordinators did. The leader therefore takes from the lost log each setting that no action of the restored one has named since they diverged
(`test_merge_keeps_the_settings_that_only_a_lost_log_without_actions_has_changed`, on a cluster that 0.2.0 wrote, which fails on 0.5.0).

**What remains.** The restored value stays in two cases. `merge_keeps_changes_if_both_logs_served_without_records` is an expected failure.

- Both logs changed the setting. The lost one kept no time of its change, so either order leaves the same disks.
- The restored log was recovered before. A value may then be a third log's, and the record of a recovery omits what it merged. Taking the lost log's value would revert such a change.
