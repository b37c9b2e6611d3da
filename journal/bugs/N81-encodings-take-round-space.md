# N81: encoded downloads took the disk space of the next round

**Found by** a review of the download path, by a model.

**Symptom.** On disks that held just the kept round and the next one, two readers at 100 kB/s made three writes of a sum fail, and the sites resent 19 of 80 MB.

**Cause.** Encoded slices could take a quarter of the free space, which includes what the leader has planned for the round. They were evicted as the disk filled, but
a slow reader keeps its file until its request ends.

**Fix.** Their share is computed without the space that the live round's sums require. Between rounds, the last round's figure applies.

**Test.** `test_downloads_leave_the_disk_space_of_the_next_round`.

**Cost.** Such disks serve downloads without compression and without caches. A restarted aggregator has no figure until its first round.
