# K25: two coordinators on old disks lost a confirmed write

## Symptom

A review of the documented limits, by a model, found it. With the third coordinator behind, the cluster continued without the write.

## Cause

A coordinator that had kept running skipped the aggregators' check, and a check after a restart tolerated a silent domain. A decline
was not mirrored.

## Fix

The rules of L3 and H7 count coordinators, so two copied directories, or one with `--trust-disk`, make the leader wait for every
aggregator. The second such coordinator raises the term, so that a leader that has kept running checks too. A decline is stored on the
aggregators before it is confirmed.

## Test

`test_two_old_disks_and_a_coordinator_that_missed_a_change_do_not_resume` and `test_restore_does_not_undo_a_confirmed_decline`.

## Cost

Each decline writes a head on each aggregator.

## What remains

Block-level snapshots count as restarts (L3). Peers still forget the boot ID of a replaced duplicate when they restart; no fix of that
was tried.
