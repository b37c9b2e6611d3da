# L8: `recover` counted a wiped aggregator as reported

## Symptom

An independent test of durability, by a model, found it. The revocation that only this aggregator had stored was lost, and no gap was
named.

## Cause

As in L7.

## Fix

`recover` names the aggregator and exits 3. With `--skip-silent` it records a gap.

## Test

`test_recover_counts_an_empty_disk_as_silent`.

## Cost

A restore with a replaced aggregator disk needs `--skip-silent`, and so skips round numbers (K3).
