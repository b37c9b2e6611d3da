# N802: a brief return hid slices with one copy

**Found by** an independent test of storage, by a model.

**Symptom.** An aggregator died, was repaired, ran for less time than the check of the cold rounds, and died again. `status` was `healthy` with 30 slices
at one copy, and one more erased disk lost rounds. With ample disks, rounds lacked their third copy instead.

**Cause.** The leader cached that all rounds were replicated with the survivors' fingerprint. The second death restored that cache, although the repairs had been
deleted as surplus copies meanwhile, and the counts were those of the interrupted check.

**Fix.** Every count or change of a cold round needs the round to be listed. So a round leaves the cache when it is listed under another fingerprint.
`rounds_until_disk_full` is null while the counts precede a change of the fingerprint.

**Cost.** The few batches that were listed during a late report are checked once more.

**Tests.** `check_the_cold_rounds_again_that_changed_during_a_brief_return`, and `tests/faults/test_storage_faults.py`.
