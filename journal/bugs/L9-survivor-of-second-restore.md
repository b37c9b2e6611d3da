# L9: a coordinator that missed a second restore kept another state

## Symptom

An independent test of durability, by a model, found it. One backup was restored twice, the second time on four of five coordinators.
The fifth rejoined, led, and deleted 4 of 7 rounds.

## Cause

Raft IDs and terms followed from the backup alone. The two logs had different entries under equal terms and indexes, which Raft takes
for equal.

## Fix

The IDs cannot be random, because each machine restores the file by itself. A restore now starts at a term that follows the clock, so
the later log wins every election and replaces the entries that the survivor has not applied.

Raft never compares applied entries. Each call therefore has a checksum of the timelines that the caller has begun. A coordinator
refuses a caller with another one, and the leader tells the survivor to discard its state. `backup create` writes history rows ahead of
the snapshot, so it now also stores a snapshot, which has the checksum.

## Test

`test_coordinator_that_missed_a_second_restore_does_not_keep_its_state`.

## Cost

The metric of the term is now modulo 10^15. Copies of directories do not get a new term, so their later disks must still stay unused.
