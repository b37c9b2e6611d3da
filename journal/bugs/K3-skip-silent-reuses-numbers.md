# K3: `--skip-silent` reused round numbers and served an older round

## Symptom

A review of the documented limits, by a model, found it. A committed number got a second result, and `fetch` returned an older round
than a confirmed commit.

## Cause

The restored log continued after the last round that it knew.

## Fix

Nothing that is reachable bounds the number of lost rounds, except time. A round takes over 1 ms, so the next number is the Unix time
in milliseconds. A fixed step would not do: two restores of one backup would make the same step.

A request for the latest round gets a retryable error until a new round commits, or each skipped aggregator has registered or is
removed. The fault harness no longer excuses a stale `fetch` during a partial restore.

The first version stalled each new leader for 30 s: it built a bitmap of all numbers up to the latest round. Three loops over round numbers
had to go too.

## Test

`test_skipped_commit_keeps_its_number_and_no_earlier_round_is_the_latest`, and the odd seeds of the simulator's `--restores`.

## Cost

Round numbers have 13 digits afterwards, and no program may iterate over them. `archive --follow` of 0.3.0 does, and must be restarted
without `--round`. Since [K25](K25-two-old-disks.md), numbers are also skipped after what seems a restart.
