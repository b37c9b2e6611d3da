# K2: `--skip-silent` deleted the sums of a committed round

## Symptom

A review of the documented limits, by a model, found it. The skipped aggregators had the commit of a round that the others had seen
only as live. Those deleted their slices of it.

## Cause

A round without a record was not in the assignment, so its sums were garbage.

## Fix

Until every skipped aggregator has registered or is removed, assignments list such rounds as kept, and retention deletes no round from
before the recovery, which the lost log may have pinned.

## Test

`test_sums_of_a_round_with_an_unknown_outcome_stay_while_aggregators_are_skipped`.

## Cost

Disk space for those rounds. `status` names the aggregators to start or remove.
