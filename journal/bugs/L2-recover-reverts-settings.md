# L2: `recover` reverted retention and limits

## Symptom

An independent test of restores, by a model, found it. One aggregator started 8 s late after a restore. `recover` exited 0 with the
`keep_rounds` of the backup, and retention deleted committed rounds.

## Cause

The restored log had begun a timeline, which alone counted as a fork. A forked log kept all of its own settings, changed or not.

## Fix

A log has forked only if it has a change other than the beginning of a timeline. The state records the entry that last changed each
setting, and a merge takes each setting from the log that changed it, or that changed it later. `keep_rounds` takes the longer value,
unless only the later log changed it. The fix of L3 also keeps the restored cluster from resuming at all.

## Test

`test_merge_keeps_the_settings_that_either_log_changed` and `test_restored_log_that_only_resumed_takes_every_lost_change`.

## Cost

One map entry for each changed setting, site and node, in the state and in each mirrored configuration. Changes by 0.3.0 have no entry:
of those, a fork keeps its own, except for the longer retention. `recover` raises the feature version to 4, so it refuses while a
connected node runs 0.3.0.
