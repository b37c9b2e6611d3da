# L14: `recover` failed under a leader that was removed after the backup

## Symptom

An independent test of restores, by a model, found it. Each `recover` failed while that coordinator led.

## Cause

The aggregators applied the revocations of the lost log to its reads of their metadata.

## Fix

Any coordinator's certificate may read the metadata and the boot ID. That grants nothing: a removed coordinator has the CA's key, and a
retired CA is still refused.

## Test

`test_coordinator_that_was_removed_since_the_backup_leads_the_recovery`.

## Cost

None.
