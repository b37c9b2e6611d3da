# The site loop

## Problem

The documented loop of three calls idled during both transfers. Restarted after its offer, it trained again and failed with `conflict`.
After a change of the model it exited.

## Structure

| Option | Outcome |
|---|---|
| Train, and let the cluster refuse stale updates | Not built: a site that is faster than the rounds would discard most of its work |
| Forecast the round that the next update enters, and start once that round would accept the base | Chosen. One rule covers staleness 0, restarts and aborts |
| A process group for each background thread | Not built: a wait in a group cannot be cancelled. The threads use [the group's store](ranks.md) |
| Resize tensors in place without asking | Not built: it would also reshape a site whose configuration is wrong, and a module keeps sizes elsewhere too |

An update's round is saved before its offer, and changes only after that round has left it out. A restart therefore repeats an
idempotent submit. The test kills a site 30 times at random, and finds exactly one of its updates in each round.

## Where stale training starts

Without a correction, two consecutive deltas start from nearly the same weights, and the second repeats the first. `apply_pending` starts from
the base plus the site's own deltas in flight. These are the example's validation losses after 6 and 12 rounds of 3 steps, with one seed:

| Outer learning rate, momentum | Staleness 0 | 1, from the base | 1, with pending deltas |
|---|---|---|---|
| 1, 0 | 0.92, 0.76 | 1.10, 0.84 | 1.09, 0.90 |
| 0.7, 0.5 | 0.82, 0.74 | 1.09, 0.82 | 1.03, 0.84 |
| 0.7, 0.9 | 0.69, 0.68 | 1.17, 1.64 (it oscillates) | 0.95, 0.73 |

It is the default because the last row is Nesterov's default. Without momentum it ends slightly worse, probably because a site's own delta
predicts the mean of three topics poorly.

The guess that staleness would win at equal time was wrong for this example (docs/site-loop.md). Its period fell only from 10.7 to 8.1 s,
with training and the cluster on the same cores, and it nearly converges in six rounds. A long run that is limited by training was not measured.

## The training thread's share

Loading the start and computing the delta stall training. The first version converted whole tensors to float32, and each temporary took page
faults. Blocks of 262,144 elements changed only this (seconds per GB, 268 MB tensors, one pending delta, one thread, three alternating runs):

| | Whole tensors | Blocks | One `clone` |
|---|---|---|---|
| F32 | 2.6-3.1 | 1.3-1.7 | 0.8-1.1 |
| BF16 | 18-21 | 2.2-2.8 | 0.8-1.1 |

In single runs without training, the loop's period equals that of the plain calls for 1 MB (0.11 s), and is 13% longer for 10,000 tensors of 2 kB.

At a load average above 100, two of three runs with staleness 2 took twice the period of staleness 1. That did not recur on reserved
cores or in two traced runs, and its cause was not isolated.
