# N38: a single coordinator could return to the earlier release

**Found by** a review of the log format, by a model.

**Symptom.** After the feature version had risen to 4, the only coordinator started on the 0.3.0 binary and answered requests.

**Cause.** A start checks the version only in the snapshot. With several coordinators, the peers refuse the old one.

**Fix.** A coordinator stores a snapshot as soon as an entry raises the version.

**Test.** `test_only_coordinator_cannot_return_to_the_earlier_release`, which failed before the fix. The real 0.3.0 binary now refuses the directory too.

**Cost.** One snapshot for each upgrade.
