# N184: repairs were not charged to their destination's memory

**Found by** a review of [N107](N107-pending-sites-exceed-cap.md)'s fix, and then a measurement, by a model.

**Symptom.** Two aggregators had a `memory_limit` of 1 GB and a third 64 MB, which owned few slices. After one of the large ones was lost, the small one received a copy of
every slice of every kept round. With 16,000 slices, its resident memory grew steadily from 29 MB to 48 MB at 25,600 sums, where the run was stopped. That rate
reaches the cap at about 45,000 sums, fewer than three rounds have. No run has exceeded the cap itself.

**Cause.** The slice limit bounds only the live round's slices. Since [N140](N140-slice-limit-stops-repair.md) no limit applied to repairs, and each sum of a hot or listed
round takes about 0.8 kB of index.

**Fix.** The leader orders no repair to an aggregator that reports 32 sums for each slice of its slice limit, or 16,384 if that is more. Both are above what the rounds of its own
slices leave there, so the limit does not bring N140 back.

**Test.** `order_no_repair_beyond_the_sums_that_the_memory_can_index`. A process test would take over ten minutes.

**Cost.** If no other aggregator can take them, the further slices stay on one disk, and `status` is not `healthy`. The newest rounds are repaired first.

**Not covered.** The limit counts the sums that are indexed when a repair is ordered. Several cold rounds that were each repaired up to it can later be listed together. No run has shown that.
