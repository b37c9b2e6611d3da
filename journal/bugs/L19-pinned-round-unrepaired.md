# L19: repairs that did not fit blocked those that did

**Found by** an independent test of storage, by a model.

**Symptom.** On nearly full disks, a pinned round kept one copy although its repair fitted.

**Cause.** Each plan tried the first 8 waiting slices for each aggregator, newest round first. Those were of expiring rounds, which must leave space
for the next round, so the same ones failed in every plan.

**Fix.** Expiring rounds come last. Every 400 ms a plan tries all waiting slices, so that no slice blocks another for any reason.

**Test.** `test_repairs_that_do_not_fit_block_no_repair_of_a_pinned_round[hot]`.

**Cost.** That scan, while slices lack a copy. It was not measured.
