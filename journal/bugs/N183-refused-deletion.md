# N183: a refused deletion was not repeated

**Found by** an independent test of disk faults, by a model.

**Symptom.** While an aggregator's directories were immutable, it could not delete the sums of expired or deleted rounds. They stayed after the fault, until the
next start. Those in `sums/` and `work/` no longer counted toward `disk_limit`.

**Cause.** A failed deletion was only logged, because a file with a corrupt inode can never be deleted.

**Fix.** Every 10 s the aggregator repeats the failed deletions: up to 1,024 files of `sums/` and `work/`, and every round of `cold/`. A cold round is first checked
against the retention again. The next start deletes further files, as before. A file that seemed damaged is the exception, because it may be intact ([N190](N190-wrong-read-deletes-last-copy.md)).

**Test.** `test_refused_deletions_are_repeated`, which fails without the fix.

**Cost.** A cold round that can never be deleted is logged every 10 s.
