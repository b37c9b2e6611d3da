# L6: aggregators deleted their records after a merge

## Symptom

An independent test of durability, by a model, found it. A second restore, 1 s after a merging `recover`, lost 56 of 81 rounds.

## Cause

After a merge any number may have another record. Each aggregator deleted all of its records, and fetched them again at 20 a second.

## Fix

It replaces every record before it stores the merged head. Pages of actions and the configuration are renamed only after the last read,
so the old head stays usable if the leader is lost meanwhile.

## Test

`test_restore_just_after_a_merge_recovers_every_round`.

## Cost

After a merge, no change is confirmed until one aggregator has fetched all records. That was not measured at production sizes.
