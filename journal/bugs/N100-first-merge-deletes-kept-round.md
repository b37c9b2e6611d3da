# N100: the first of two lost logs deleted a round that the second had pinned

**Found by** a review of the merge, by a model.

**Symptom.** Retention deleted a round in one lost log. After `recover --skip-silent`, an operator pinned it in a second one. A further restore merged
both, exited 0, and deleted the round.

**Cause.** The restored state had no change of its own, so it took every deletion of the first log. No merge undoes a deletion.

**Fix.** The merge of a log neither deletes nor imports a round whose result only a further log keeps. An explicit `round delete` still holds, unless the
further log has pinned the round.

**Test.** `test_first_of_two_lost_logs_deletes_no_round_that_the_second_has_pinned`.

**Cost.** None. The leader adjusts the entry, so its effect needs no gate.
