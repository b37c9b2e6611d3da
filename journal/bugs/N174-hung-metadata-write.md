# N174: a hung write of `metadata/` was never a failing disk

**Found by** an independent test of [N138](N138-deletion-before-the-stored-head.md)'s fix, by a model.

**Symptom.** Three disks held 2.6 rounds each under `--keep-rounds 1`, and one aggregator's fsync of `metadata/` hung. It could not delete its expired
result, so each round aborted for lack of space, while `status` was `healthy` and had no warning.

**Cause.** Only the operations on sums had the timeout that marks a disk as failing.

**Fix.** Those on `metadata/` have it too. After 20 s the aggregator is `disk_failing`, `status` names it, and its slices and copies move. If the others lack the space,
`round open` is refused. The timeout now counts steps of 5 s. Otherwise a process that is paused during one of these frequent operations would resume with a failing disk.

**Tests.** `test_hung_write_of_the_metadata_marks_the_disk_as_failing`, which fails without the fix.

**Cost.** The cluster now behaves as with any hung disk. In the case above, the round that was live in those 20 s still aborts at a deadline of 12 s, and no
further one opens until the disk works. The script that found it therefore still reports that abort.

**Rejected.** Deleting the expired result while the head hangs. If every disk is slow, that is N138 again.
