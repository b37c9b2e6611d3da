# N143: the number of an announced round was used again

**Found by** an independent test of restores, by a model.

**Symptom.** `round next` named a scheduled round, and the coordinators were lost at once. After `recover`, another round had that number.

**Cause.** Only replies with an outcome waited for the aggregators, and the schedule opens a round without any reply.

**Fix.** `round next`, and a poll that reports an acceptance, wait for the confirmation too. After 500 ms one aggregator that has stored the opening is enough, because a
new leader may hear from no write quorum, and the cutoff does not wait for one. Restored coordinators wait for that aggregator. Coordinators on disk snapshots may not.

After a further second they go on without any, because of [N165](N165-held-announcement-aborts-round.md).

**Test.** `test_announcement_waits_briefly_for_an_aggregator_to_store_the_opening` shows the wait on real processes. A review, by a model, found that it passes without the further second, and has no aggregator
that stores the opening. `announcement_waits_longer_if_no_aggregator_has_stored_the_opening` in `confirmations.rs` checks both waits in virtual time.

**Cost.** Those replies wait for one write of the head, which was not measured. A request that names the round, such as `round show` or an offer, does not wait.

**Second fix.** The number was still used again if no aggregator stored the opening in that time. From feature version 7, a known restore skips one number for each
interval of the schedule that has begun since its last known opening, because no more rounds can have opened. A restore is known by a recovery, or by data directories that are copies.
`test_restore_skips_the_scheduled_rounds_that_no_aggregator_has_stored` has both, with two unstored openings.

Continuing at the Unix time, as `--skip-silent` does, would need no arithmetic on the schedule. But every restore would then give numbers of 13 digits, whereas an hourly schedule now skips a few.
The skip has its own field, because `has_discarded_changes` takes a change of the other one for a skipped aggregator.

**What remains.** A round that an unconfirmed `round open` or `schedule set` has opened, whose command has not succeeded
(the expected failure `test_restore_keeps_the_number_of_an_unconfirmed_round`). And disk snapshots that no reporting aggregator tells from a restart.

**Why no rule removes all of it.** Take an opening that none of the aggregators which later report has stored. The coordinators are lost just before it in one history, and after its announcement in the other. Both leave
the same disks, so the recovered cluster gives the next round the same number in both. A rule must therefore give up one of these:

| Give up | Effect |
|---|---|
| Announcing a round that no write quorum has stored | The first fix tried that, and a round aborted without any site having heard of it (N165) |
| That, and the cutoff's fixed time: start it once the opening is stored | A leader that is elected during the outage cannot tell whether its predecessor announced the round, so it would admit late sites or abort as in N165. A logged announcement would tell it, at the cost of a new state for every round. Not built |
| Consecutive numbers | The second fix gives them up after a known restore with a schedule. The rest would take a skip after every restore, and after every restart of most coordinators, because that cannot be told from a boot on snapshots |
