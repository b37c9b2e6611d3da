# N143: the number of an announced round was used again

**Found by** an independent test of restores, by a model.

**Symptom.** `round next` named a scheduled round, and the coordinators were lost at once. After `recover`, another round had that number.

**Cause.** Only replies with an outcome waited for the aggregators, and the schedule opens a round without any reply.

**Fix.** `round next`, and a poll that reports an acceptance, wait for the confirmation too. After 500 ms one aggregator that has stored the opening is enough, because a
new leader may hear from no write quorum, and the cutoff does not wait for one. Restored coordinators wait for that aggregator. Coordinators on disk snapshots may not.

After a further second they go on without any, because of [N165](bug-N165-held-announcement-aborts-round.md).

**Test.** `test_announcement_waits_briefly_for_an_aggregator_to_store_the_opening`.

**Cost.** Those replies wait for one write of the head, which was not measured. A request that names the round, such as `round show` or an offer, does not wait.

**What remains.** The number is used again if no aggregator stores the opening in that time, or before the coordinators are lost.
`test_restore_keeps_the_number_of_a_round_that_no_aggregator_has_stored` is an expected failure. A cutoff that starts only once the opening is stored would allow an unlimited wait, and was not built.
