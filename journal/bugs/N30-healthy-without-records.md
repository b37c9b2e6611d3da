# N30: `status` was healthy before replaced aggregators had the records

## Symptom

An independent test of operator tools, by a model, found it. After all aggregators were replaced, they had a third of the records of
600 kept rounds. A restore then had to discard the others.

## Cause

Health and removal counted the copies of sums, but not those of records.

## Fix

Each poll says whether the aggregator lacks the record of a kept round. While one does and fewer than two failure domains have all,
`status` is `degraded`, and `node remove` without `--force` waits.

## Test

`test_replaced_disks_are_healthy_only_with_the_records_of_the_kept_rounds`.

## Cost

In a cluster with two failure domains, a replacement takes 50 ms for each kept round.
