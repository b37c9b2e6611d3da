# H5: absent sites made an admitted round overflow the disks

**Found by** an independent test of the fold, by a model.

**Symptom.** 12 sites offered, none of them in a checkpoint group. The round needed more than the planned 14.5 MB of each 20 MB disk, and aborted.

**Cause.** A group without sites had no pass, so its checkpoint vanished. Admission counted 2 passes between checkpoints, and the fold kept 12.

**Fix.** With `RoundShape::has_empty_checkpoints`, which feature version 4 sets, such a group has a pass that copies its upstream under another name,
unless the upstream is a checkpoint.

**Test.** `test_admitted_round_fits_without_the_sites_of_its_checkpoint_groups`.

**Other attempts.** Making the previous pass the checkpoint was rejected: a later drop would turn a sum that is already sealed without a sync into a
checkpoint.

**Cost.** Such a round writes and copies the checkpoints that it would have had with those sites.
