# L5: coordinators on the directories of `init` answered as an empty cluster

## Symptom

An independent test of restores, by a model, found it. They answered before any aggregator had reported, also to a revoked site.

## Cause

No aggregator is registered in the first state, so none was awaited.

## Fix

The rules of L3 and L4: the directory has no fingerprint, and every listed aggregator must report.

## Test

`test_coordinator_on_an_unused_directory_waits_for_every_aggregator`.

## Cost

A first start looks the same, so a new cluster answers only once all of its aggregators have started, or after `recover --skip-silent`.
