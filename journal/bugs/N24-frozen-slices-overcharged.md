# N24: a publish with frozen tensors was refused although it fitted

**Found by** an independent test of operator tools, by a model.

**Symptom.** `model publish --freeze` of 60 MB got `disk_full` on two empty disks of 100 MB, and with 512 slices on disks of 1 GB.

**Cause.** Placement counts slices, and charged each like the largest frozen one.

**Fix.** In a round that stores only its result, a disk may take n slices if the n largest fit. That holds for any choice of slices, and is exact for
a disk that holds the whole result.

That still refused disks that are smaller than the model. If no counts fit, a publish with frozen tensors is now placed slice by slice, largest first,
on the disks with the most free space. The check of the opening, the moves and the replicas all use that placement.

**Test.** `test_small_slices_are_not_charged_like_frozen_ones`, and `test_frozen_slices_are_placed_by_their_sizes`, also with a lost aggregator.

**Other attempts.** Charging the mean size was rejected: moves and replicas do not keep the mix even, so an admitted round could overflow.

**Cost.** Such a publish ignores the aggregators' speeds. The placement is greedy, so it can leave less than one frozen slice unused on each disk.
