# N911: the scrub reported an ordered deletion as a loss

**Found by** reading the code, after `status` was briefly `unknown` on full disks, by a model.

**Symptom.** Not reproduced by itself. By the code, the leader checked all cold rounds again, and the aggregator could verify its whole disk.

**Cause.** The scrub lists a cold round's files and then reads them. A file that the leader had deleted in between counted as lost.

**Fix.** A missing file is a loss only if it is still indexed. The leader's periodic check finds other missing files, as it did.

**Cost.** None.

**Tests.** None of its own.
