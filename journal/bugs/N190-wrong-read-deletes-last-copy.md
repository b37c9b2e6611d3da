# N190: one wrong read deleted the last copy (partly fixed)

**Found by** an independent test of disk faults, by a model.

**Symptom.** One holder's disk was lost. One read of the other's scrub returned a wrong byte, although its file was intact. It deleted that file, and the round was `data_lost`.

**Cause.** A read that failed was repeated, but one with wrong bytes counted as proof of damage. The same held for the headers that a start reads.

**Fix.** A file counts as damaged only once two reads in a row give the same wrong digest or the same damaged header. The second follows a successful probe
of the disk. If four reads all differ, the file counts as unreadable: it is repaired from another copy, and is not deleted.

**The first fix was incomplete**, as an independent test, by a model, found. A start did not probe the disk, and took any two damaged headers for equal. So a start on a disk that returned wrong
bytes deleted every sum. If that disk refused the deletions, [N183](N183-refused-deletion.md)'s fix repeated them after its recovery, which was a regression. A start now skips such files as unreadable, and
the next start reads them again. The deletion of a damaged file is never repeated.

**Tests.** `test_one_wrong_read_does_not_delete_the_last_copy`, whose four cases fail without the fix, and `test_start_with_wrong_reads_keeps_the_last_copy`, whose two fail with the first fix.

**Cost.** A damaged file is read twice.

**Open.** A disk that passes its probe and returns the same wrong bytes twice cannot be told from one that stores them. The probe of a full disk proves nothing, so the same holds there, which no run has shown.
Keeping a damaged file until its repair would avoid the loss, and was not tried. `test_repeated_wrong_read_does_not_delete_the_last_copy` is the expected failure.
