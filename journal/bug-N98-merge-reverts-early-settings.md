# N98: a merge reverted settings that were changed before feature version 4

**Found by** an independent test of restores during a rolling upgrade, by a model.

**Symptom.** After a backup under 0.3.0, a change of `--max-norm`, an upgrade, `recover --skip-silent` and a merge, the limit was gone.

**Cause.** A merge took only the settings whose change the lost log had recorded, and logs record changes from feature version 4 on.

**Fix.** If the lost log has every entry that the restored one applied before that version, a setting without a record in either takes the lost log's value.

**Test.** `merge_keeps_changes_from_before_feature_version_4` in `crates/core/src/cluster/setting_changes.rs`.

**Cost.** The merge is gated on feature version 5.

**What remains.** If the restored coordinators also served before feature version 4, nothing says which log changed a setting, and theirs stays.
`merge_keeps_changes_if_both_logs_served_before_feature_version_4` is an expected failure.
