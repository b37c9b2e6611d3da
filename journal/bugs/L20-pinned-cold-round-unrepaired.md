# L20: repairs that did not fit blocked those of a cold round

**Found by** an independent test of durability, by a model.

**Symptom.** On nearly full disks, a pinned cold round kept one copy although its repair fitted.

**Cause.** The queue of cold repairs repeated the mistake of [L19](L19-pinned-round-unrepaired.md).

**Fix.** Hot and cold repairs share one queue, with the rules of L19.

**Test.** `test_repairs_that_do_not_fit_block_no_repair_of_a_pinned_round[cold]`.

**Cost.** As for L19.
