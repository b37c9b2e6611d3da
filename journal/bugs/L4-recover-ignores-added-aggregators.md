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

After a restore, an aggregator that was added and has never run counts as silent. The first version also counted it after a restart, so two
such aggregators stopped the cluster. An independent test by a model found that; `test_restart_needs_no_head_of_aggregators_that_have_never_run` covers it.
