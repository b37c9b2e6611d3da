# L18: a corrupt inode was never repaired

**Found by** an independent test of storage, by a model.

**Symptom.** After one bit of an ext4 inode flipped, `open` returned `EBADMSG`. The aggregator did not start, or its verification never ended. A
running aggregator kept the sum in its reports.

**Cause.** Only `EIO` counted as an unreadable file. Every other code was taken for a shortage in the process, and was retried or fatal.

**Fix.** The shortages are listed, and every other code of the file system makes the file unreadable. The same holds for directories in `cold/`, whose
repairs then stay in `sums/`. A file that cannot be deleted no longer stops a start.

**Test.** `test_corrupt_inode_is_repaired`: a hot file, with and without a restart, a cold file, and both levels of cold directories.

**What failed.** An independent test of the fix, by a model, found that a disk outage of 45 s marked 1,024 cold directories as unreadable, which hid
every cold file until a restart. A listing now blames its directory only if the probe succeeds
(`test_disk_outage_makes_no_cold_directory_unreadable`), and a disk with that many unreadable paths is `disk_failing`. The same test found that a
corrupt inode of `disk` still stopped the start. The record then moves to `spare-disk` (`test_aggregator_starts_with_an_unreadable_disk_record`).

**Cost.** None measured. An unreadable file keeps its space until the file system is repaired. [N80](N80-corrupt-metadata-inode.md) covers the top-level
directories.
