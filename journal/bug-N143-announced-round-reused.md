# N143: the number of an announced round was used again

**Found by** an independent test of restores, by a model.

**Symptom.** `round next` named a scheduled round, and the coordinators were lost at once. After `recover`, another round had that number.

**Cause.** Only replies with an outcome waited for the aggregators, and the schedule opens a round without any reply.

**Fix.** `round next`, and a poll that reports an acceptance, wait for the confirmation too. After 500 ms one aggregator that has stored the opening is enough, because a
new leader may hear from no write quorum, and the cutoff does not wait for one. Restored coordinators wait for that aggregator. Coordinators on disk snapshots may not.

**Test.** `test_scheduled_round_is_announced_only_once_an_aggregator_has_stored_its_opening`.

**Cost.** Those replies wait for one write of the head, which was not measured. A new leader announces no round while every aggregator is down. A request that names
the round, such as `round show` or an offer, does not wait.
