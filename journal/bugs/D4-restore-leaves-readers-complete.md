# D4: a restore without `recover` left the record of readers marked complete

**Found by** a review of the documented limits, by a model.

**Symptom.** A restore lost the readers since the backup, and `audit readers` still said `is_complete`.

**Cause.** Only `recover` marked the rounds. A download changes no head, so it causes no suspension.

**Fix.** Coordinators that run on copied or restored files begin their timeline with `BeginOnCopy`, which marks all committed rounds in the same entry.

**Cost.** Moving a majority of the data directories at once marks them too.

**Not covered.** Snapshots of block devices look like a restart. A copy at feature version 7 cannot take the new entry.

**Test.** `test_restore_without_a_recovery_marks_the_readers_incomplete` in tests/test_merge_conflicts.py.
