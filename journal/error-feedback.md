# Error feedback

## Problem

In `mxfp4`, a value below 1/24 of its block's largest always becomes zero, so a small and steady gradient never reaches the model. Carrying the
rounding error into the next delta repairs that, but the error is state, and every fault of a site can lose it or count it twice.
[The manual](../docs/narrow-updates.md#error-feedback) has the behavior.

## When the residual is added

| Option | Outcome |
|---|---|
| In `submit`, with the delta | Not built. With staleness the earlier updates are undecided, and the format is that of a round that is not open yet. Each abort, refusal or change of the format would have to correct the later updates |
| In the uploader, once the round is chosen | Chosen. It decides one update at a time, so the residual is always that of a committed update, and a failure changes nothing |

## What is stored

| Option | Outcome |
|---|---|
| The residual, computed after the commit | Not built. A kill between the commit and its save loses it, unless the same ranks return |
| The delta and the residual, added in each read of the upload | Not built. Two reads must give the same bits, and a thread's flush-to-zero mode changes a subnormal sum |
| Their sum before the rounding | Chosen. The next pass rounds it again and subtracts, which is exact in float32 |

The sum is saved while it uploads. A restart computes it again from the saved update and the previous sum, which are deleted only afterwards.

## Which residual counts

A flag in the site's files cannot know about a rollback, a run with another rank count on another machine, or a restored copy of the directory.
The loop instead follows the bases from the new round to the newest one that accepted the site, and uses only the sum of that round.
After a restart it also repeats that round's offer, which the cluster confirms only for the same digest. That costs one read of the update, and
covers a sum that was saved but never offered, a missing rank's file, and any mistake in the resharding.

A rollback to before the site's last round discards the residual. The residual of the target would be exact, but needs a copy of the model for
each kept round, to save one rounding error.

## Ranks

A block of 32 values can lie on several ranks.

| Option | Outcome |
|---|---|
| Exchange the maxima of the cut blocks through the group's store | Not built. A matrix that is sharded by columns can have two for each row |
| Divide the pass by slice, like an upload | Not built. Three copies of the model would cross the ranks |
| Each rank computes its own shard, and reads only the rest of a cut block from its neighbor | Chosen. Shards whose runs are multiples of 32 values need no traffic |

Each cut end costs a round trip between two ranks. That was not measured on column shards of a large model.

## The effect on the loss

[The docs](../docs/narrow-updates.md#the-effect-on-training) have the losses after 20 rounds. The guess was that `mxfp4` would need error feedback. It did not: against float32 with the same seed,
it lost 0.0007 to 0.0010 with it and 0.0005 to 0.0014 without, while the seeds differ by 0.010. The mean of 8 sites probably averages much of their independent rounding errors away.
After 10 rounds the differences were as small. **Untried:** a larger model, hundreds of rounds with a decaying learning rate, and staleness.
