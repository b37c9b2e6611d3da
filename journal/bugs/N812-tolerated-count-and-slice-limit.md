# N812: `tolerated_failure_count` was too high, or no third copy was made

**Found by** an independent test of storage, by a model.

**Symptom.** The count was 2 for 3.3 s while the frozen tensors were on two disks. With 240 slices on three aggregators of 64 MB, no round got a third copy.

**Cause.** The count used a cold round's count from before the failure, and that round was checked last. Third copies were held to the live round's slice limit, although they need only an entry of the index.

**Fix.** The count is null while a round that it needs is unchecked, and those and the pinned rounds are checked first. Third copies have the sum limit, as repairs do.

**Cost.** None.

**Tests.** `test_tolerated_failures_count_the_frozen_tensors_of_a_cold_round` and `test_third_copies_exceed_the_slice_limit_of_a_live_round`.
