# K33: a restore lost records older than 1,024 rounds

**Found by** a review of the documented limits, by a model.

**Symptom.** Under `disk_limit=128MiB`, only the last 2 records of deleted rounds survived a restore.

**Cause.** Aggregators deleted records by a count that assumed the largest record.

**Fix.** They still fetch that many, but delete older ones only when `metadata/` exceeds 1% of `disk_limit` or of the free space. Their reports list
those, and `recover` reads all that any aggregator has. At the calculated 0.3 MB of a production round, 1% of 1 TB holds over a year of 20-minute rounds.

**What failed.** Release 0.4.0 reverted this fix, because a test required the exact count. That test now checks the bound in bytes, which the count stood for.

**Test.** `test_restore_keeps_the_record_of_every_round_since_the_backup` and `test_records_of_deleted_rounds_take_a_bounded_part_of_the_disk`.

**Cost.** Up to 1% of each disk.

**Replaced aggregators.** A new aggregator fetched only the last 1,024 records, and a merge deletes the older ones, because their numbers may have been reused. Each now
fetches those too, newest first and 4 a second, until half of that space is used (`test_restore_keeps_old_records_after_every_aggregator_was_replaced`). A head names only
the last 1,024 pages of actions, so older pages are not fetched.

A replacement of every aggregator in quick succession still lost them. `node remove` of the only aggregator that has them now waits until another has
(`test_last_aggregator_with_the_old_records_is_removed_once_another_has_them`, which loses 51 of 60 records on 0.5.0). That can take a quarter of a second for each record, and `--force` does not wait.
Nor does the removal of an aggregator that has been silent for 15 s, which an independent test, by a model, showed: it may be lost for good, and the leader then does not know what it has.
`status` does not wait either, because it would stay unhealthy for hours after each replaced disk of a small cluster.

**What remains.** After the loss of the coordinators, only the backup and the aggregators have records. The records since a backup grow without bound and disks do not, so
a backup that is old enough leaves a reported gap under any limit. The only alternative is to refuse rounds and commands until the operator makes a backup, and the
cluster cannot know that the file is kept.
