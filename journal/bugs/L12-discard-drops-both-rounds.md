# L12: `--discard-unrecoverable` dropped both rounds of one number

## Symptom

An independent test of durability, by a model, found it. A lost commit and a live round had the same number. Afterwards the number had
no outcome.

## Cause

The commit was discarded for the live round, and the live round was dropped because its number had committed.

## Fix

The commit replaces a live round without offers. With offers, their sites would take the commit for their own, so the live round is
aborted and keeps its record. After the fix of K3, only a log of 0.3.0 or a disk snapshot reuses a number.

## Test

`test_number_of_a_lost_commit_and_of_a_live_round_keeps_one_outcome`.

## Cost

None.
