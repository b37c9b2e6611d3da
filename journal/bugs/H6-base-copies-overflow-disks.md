# H6: copies of an optimizer's base overflowed the disks of an admitted round

**Found by** an independent test of storage, by a model.

**Symptom.** Two aggregators were full and two were added. An optimizer round opened, filled the new disks with its base, and aborted.

**Cause.** Admission did not count the base that an owner must copy. A disk at its limit then counted as failed, so its copies did not count either.

**Fix.** Each owned slice whose base the owner lacks is charged for it, at admission and in every move. A cold base is located by its manifest. A full
disk keeps its copies ([L15](L15-failed-disk-expires.md)).

**Test.** `test_admission_counts_the_copies_of_an_optimizers_base`.

**Other attempts.** With only that charge, disks of 6.2 model sizes were refused, although the round had committed on them. A step after a single
checkpoint was charged for two checkpoints, and now is for one.

**Cost.** A slice that would move is charged even if its recipient holds that slice's base, unless it holds the whole base.
