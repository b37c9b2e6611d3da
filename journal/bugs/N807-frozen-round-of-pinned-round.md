# N807: a pinned round lost the third copy of its frozen tensors

**Found by** an independent test of storage, by a model.

**Symptom.** Two lost disks lost a pinned round that had three copies, while 13 rounds without a pin kept theirs.

**Cause.** Only the latest round passed its priority to the round with its frozen tensors and files. Any other such round is older than all that need it, so it lost its copy first.

**Fix.** Every round with frozen tensors or files has at least the priority of a pinned one.

**Cost.** A kept round of that kind keeps its third copy down to 3 free shares instead of 4.

**Tests.** `test_pinned_round_keeps_the_third_copy_of_its_frozen_tensors`.
