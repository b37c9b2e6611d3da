# N190: one wrong read deleted the last copy

**Found by** an independent test of disk faults, by a model.

**Symptom.** One holder's disk was lost. One read of the other's scrub returned a wrong byte, although its file was intact. It deleted that file, and the round was `data_lost`.

**Cause.** A read that failed was repeated, but one with wrong bytes counted as proof of damage. The same held for the headers that a start reads.

**Fix.** A file counts as damaged only once two reads in a row give the same wrong digest, or both find its header damaged. In a scrub, the second follows a successful probe
of the disk. If four reads all differ, the file counts as unreadable: it is repaired from another copy, and is not deleted.

**Test.** `test_one_wrong_read_does_not_delete_the_last_copy`, whose four cases fail without the fix.

**Cost.** A damaged file is read twice.

**Not covered.** A disk that passes its probe and returns the same wrong bytes twice cannot be told from one that stores them. That is [K1](../README.md#known-issues).
