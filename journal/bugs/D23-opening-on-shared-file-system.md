# D23: an opening counted a shared file system once for each aggregator

**Found by** a review of the documented limits, by a model.

**Symptom.** A round opened although its two copies did not fit.

**Cause.** Only `rounds_until_disk_full` corrected the claims.

**Fix.** An opening, a repair and a third copy count an aggregator's share, as in [N816](N816-spools-fill-shared-file-system.md). Each failure domain has the same weight.
At an opening it may exceed its share by one slice, if the shares suffice in all.

**Regression.** The first fix also held the live round's placement to the shares. An independent test, by a model, then had a round of two large slices refused, and an admitted one
stall: an aggregator that wrote last had half of what the other had left. The placement sees the whole free space again.
It therefore does not know that aggregators share a nearly full file system, while others have space. It learns that from a failed write.

**Cost.** None.

**Tests.** `test_round_is_refused_if_it_exceeds_a_shared_file_system`, `test_slices_may_exceed_an_even_share_of_a_shared_file_system` and
`test_round_that_nearly_fills_a_shared_file_system_outlasts_a_pause`.
