# N804: a merge trusted the wall clocks of two logs

**Found by** independent tests of restores and of the operator's tools, by models.

**Symptom.** The lost coordinators' clocks were 5 minutes ahead. The merge took their `--keep-rounds 1` and deleted later rounds, or returned `--read-access` to `all`.
A plain restore reverted a metric that was corrected after a clock step.

**Cause.** Concurrent changes of a setting, and all changes of a metric, were ordered by the times in their entries.

**Fix.** From feature version 8 on, each change names the last `recover --skip-silent` of its log, with or without `--trust-disks`. A change is the later one if the other has no skip, or one
that its own skip knew of, because the skipped coordinators had stopped. Otherwise the value that deletes less and grants less stays, and `status` names the setting. A restore without a fork takes the lost log's metrics.

| Option | Outcome |
|---|---|
| The restored log always wins | Wrong when the backup of the skipped log is restored, and the later log is the lost one |
| The cluster clock | It starts from an estimate after a restore |
| Lamport counters | The logs never exchange a message, so the longer one would win |
| The change whose skip the other log does not know | Built first. It chose the earlier value in 5 of 2,000 seeds of the simulator, because a log can learn of a skip from a backup or a merge |
| Always the cautious value | Would undo the operator's last change in the usual case |

**Cost.** After two skips from one backup, a later and more permissive value must be set again. The schedule, the site timeout, the gateway, invitations and metrics have no cautious value,
so the wall clocks still choose there, with the warning. Changes from before feature version 8 name no skip. They are ordered only if one log has never skipped, and the other has never merged.

**Tests.** tests/test_merge_conflicts.py, and `restore/causality_tests.rs`, which merges both ways under a day of skew in each direction.
