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

**What remains.** The number is used again if no aggregator stores the opening in that time, or before the coordinators are lost.
`test_restore_keeps_the_number_of_a_round_that_no_aggregator_has_stored` is an expected failure.

**Why no rule removes it.** Take an opening that none of the aggregators which later report has stored. The coordinators are lost just before it in one history, and after its announcement in the other. Both leave
the same disks, so the recovered cluster gives the next round the same number in both. A rule must therefore give up one of these:

| Give up | Effect |
|---|---|
| Announcing a round that no write quorum has stored | The first fix tried that, and a round aborted without any site having heard of it (N165) |
| That, and the cutoff's fixed time: start it once the opening is stored | A leader that is elected during the outage cannot tell whether its predecessor announced the round, so it would admit late sites or abort as in N165. A logged announcement would tell it, at the cost of a new state for every round. Not built |
| Consecutive numbers | Every restore with a schedule would skip as `--skip-silent` does. So would every restart of most coordinators, because it cannot be told from a boot on snapshots |

Each costs every cluster with a schedule, whereas the reuse takes the loss of the coordinators' disks during an outage of the aggregators.
