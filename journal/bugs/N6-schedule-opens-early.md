# N6: a schedule opened its next round at once after `recover`

## Symptom

An independent test of operator tools, by a model, found it. With `--every 24h`, a round opened 24 h early.

## Cause

The time of the last scheduled opening was not mirrored.

## Fix

Each head has it, and a recovery takes the later of the two.

## Test

`test_recovery_keeps_the_time_of_the_next_scheduled_round`.

## Cost

None.
