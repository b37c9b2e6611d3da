# N5: `recover --skip-silent` left no record and no gap

## Symptom

An independent test of operator tools, by a model, found it. It skipped every aggregator with a later state, and neither it nor `audit`
named a gap.

## Cause

Without a suspension it only began a timeline, with no caller.

## Fix

After a restore it is a recovery like any other. After an ordinary restart it is recorded as `begin`.

## Test

`test_skipping_every_aggregator_with_a_later_state_is_recorded_as_a_gap`.

## Cost

None.
