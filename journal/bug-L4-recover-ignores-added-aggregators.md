# L4: `recover` ignored silent aggregators that were added after the backup

## Symptom

An independent test of restores, by a model, found it. `recover` exited 0 while two added aggregators with a committed round were down.

## Cause

Only registered aggregators were awaited, and a registration is not mirrored.

## Fix

Every aggregator that the restored state or any lost log lists must report, registered or not.

## Test

`test_recover_waits_for_an_added_aggregator_whose_registration_is_lost`.

## Cost

An aggregator that was added and has never run counts as silent, also after a restart.
