# N86: concurrent removals of coordinators left no running majority

**Found by** an independent test of operator tools, by a model.

**Symptom.** With one of five down, three removals at once were all logged, and each command exited 5.

**Cause.** Each check counted the votes of the coordinators that the others were removing.

**Fix.** The leader checks and applies one such removal at a time, and counts only listed coordinators. The last voter can no longer be removed before
an added coordinator votes.

**Test.** tests/test_concurrent_removals.py.

**Cost.** None.
