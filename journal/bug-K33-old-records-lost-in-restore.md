# K33: a restore lost records older than 1,024 rounds

## Symptom

A review of the documented limits, by a model, found it. Under `disk_limit=128MiB`, only the last 2 records of deleted rounds survived
a restore.

## Cause

Aggregators deleted records by a count that assumed the largest record.

## Fix

They still fetch that many, but delete older ones only when `metadata/` exceeds 1% of `disk_limit` or of the free space. `recover`
reads all that any aggregator has.

## Test

`test_restore_keeps_the_record_of_every_round_since_the_backup`.

## Cost

Up to 1% of each disk.

## What remains

Records grow without bound and disks do not, so a backup that is old enough still leaves a reported gap. A merge of two logs deletes
the older records too, because their numbers may have been reused.
