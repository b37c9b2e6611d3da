# N806: a full disk that failed was never repaired

**Found by** an independent test of storage, by a model.

**Symptom.** 48 slices of the hot rounds kept one copy, with `under_replicated_slice_count` 0.

**Cause.** A report recounted an aggregator's sums only if its liveness or `can_store` changed. The latter is false for both a full and a failed disk.

**Fix.** The comparison also covers the predicates that counting uses.

**Cost.** None.

**Tests.** `repair_the_copies_of_a_full_disk_that_then_fails`.
