# K33: a restore loses records older than 1,024 rounds

A review of the documented limits, by a model, found it. Under `disk_limit=128MiB`, only the last 2 records of deleted rounds survive a
restore. Aggregators delete records by a count that assumes the largest record. The bug is open, and the gap is reported.

## Attempt

Commit 51b90fb kept older records while `metadata/` took under 1% of the disk, and `recover` read them.
`test_restore_keeps_the_record_of_every_round_since_the_backup` passed with it, but
`test_records_of_deleted_rounds_take_a_bounded_part_of_the_disk` failed, because it requires the documented count. The change was reverted.

It only moved the limit: records grow without bound and disks do not, so a backup that is old enough always leaves a gap.
