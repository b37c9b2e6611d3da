# N187: a restore of the newer backup revoked the only holders of a round

**Found by** an independent test of restores, by a model.

**Symptom.** Two aggregators were removed while they were down, and a backup followed. An older backup was restored on those two with `--skip-silent`, and a round committed. Then the newer backup was restored.

1. If the logs had been merged, the two were members again. After the restore they exited as revoked, and the round was `data_lost`.
2. If not, the cluster resumed as `healthy` without the round, although both were running.

**Cause.** A removal in the restored state was final, and a removed aggregator's report was refused unread.

**Fix.**

1. From feature version 6, a lost log that has every change of the restored one cancels the removal of each aggregator that it has. Other aggregators vouch for that log.
2. Coordinators that know that they run on a copy do not resume while a removed aggregator reports a head that the copy lacks. `recover` refuses too, unless it cancels that removal, and names the remedy:
   a copy from before the removal, which merges both logs. Meanwhile the aggregator is not refused, so it keeps running.

The message of a suspension also advised to start the coordinators on their latest disks, which has the effect of case 2 once the restored log has served. It now says so.

**Not built.** Holding up coordinators that have only restarted: a removed aggregator could then stop the cluster at each restart. Merging the removed aggregator's log. A removal is the remedy for a compromised aggregator, which could then forge a recovery.

**Test.** `test_copy_that_has_removed_aggregators_keeps_them_if_a_merge_has_kept_them` and `test_copy_that_has_removed_the_aggregators_of_another_log_does_not_resume` in `tests/test_merges.py`.

**Cost.** A copy that has any removal resumes no earlier than 2 s after the election. A removed aggregator that runs can hold up a restore until `recover --discard-unrecoverable`, or until it is stopped and the coordinators restart.
An independent test, by a model, showed that for a skipped and removed aggregator whose only further change was unconfirmed. Release 0.5.0 resumed there.

**What remains.** In case 2, nothing shows the other log if the removed aggregators do not report within those 2 s, or if the coordinators boot on snapshots. The restored state and every other aggregator
are then the same as if the other log had never served. Waiting for removed aggregators would make every restore wait for machines that are gone. Their files stay, so a restore of the earlier copy recovers the round.
`test_restore_keeps_a_round_whose_removed_holders_are_down` is an expected failure.
