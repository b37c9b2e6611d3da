# L15: a failed disk counted again after 10 s

**Found by** an independent test of storage, by a model.

**Symptom.** An aggregator's file system returned `EIO` for everything. It was `disk_failing` for 10 s and then `up`. Repair stopped, `status` said
`healthy`, and replacing another disk lost rounds.

**Cause.** The flag expired by time, and a failing disk gets no writes that would renew it. The scrubber found one unreadable sum and then rested 50
times as long as it had worked, its 1 s retry included. It ignored a cold directory that it could not list.

**Fix.** Only a probe that writes, syncs and reads a page ends a failure. A failed read runs the probe at once. A recovery, like a start, marks all
sums as unverified in the same report, and so does each sum that a read finds lost. A disk that is only full keeps its copies.

**Test.** `test_failed_disk_has_no_copies_until_it_works_again`, for a hot and a cold round.

**Other attempts.** Keeping the node `disk_failing` until the verification ends was rejected: with two failure domains, one stall of 20 s would stop
rounds for as long as the whole disk takes to read.

**What failed.** An independent test of the fix, by a model, found that a recovery restored the leader's earlier fingerprint. The cold rounds were not
checked, and a verification reads only the files that exist, so a round that the disk had lost kept one copy. A recovery now counts as a lost sum
(`test_cold_rounds_are_checked_after_a_disk_recovers`). An exceeded quota also counted as a failure, and now is a full disk.

**Cost.** One lost sum makes its aggregator read all its sums, and `status` is not `healthy` until that ends.
