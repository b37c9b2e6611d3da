# Shares for unequal aggregators

**Problem.** One of 16 aggregators at 40% bandwidth makes a round 2.4 times its lower bound, by arithmetic. A move discards
the slice's unaccepted work, so a wrong move costs time too.

## First design: a threshold

**Signal.** Average rates do not work in principle: fast aggregators wait for the slow one's checkpoints, so all averages
converge. The leader compares each aggregator's highest sustained rate with the median, and also requires that it is
saturated and behind.

Simulator, 256 sites, 16 aggregators, 128 slices, no spool, rounds of 60 to 125 s, three latencies. Round time over the
lower bound, and slices moved:

| Aggregators | Site uplink / aggregator ingress | Below 75% for 2 s | Below 70% for 3.5 s, current rate included |
|---|---|---|---|
| Equal | 1/16 | 1.16 to 1.18, 4 to 8 moves | 1.06 to 1.08, none |
| Equal | 1/29 | 1.02 to 1.14, up to 14 | 1.02, none |
| 85% to 115% | 1/22 | 1.03 to 1.14, up to 4 | 1.03 to 1.06, none |
| One at 40% | 10 | 1.10 to 1.11, 5 | 1.11 to 1.12, 5 |
| One at 40% | 1/16 | 1.12 to 1.25, 9 or 10 | 1.11 to 1.13, 5 |

The first rule fired on noise. With slow sites each aggregator raises its concurrency at its own pace, and its sustained
rate lags: one was at 1,877 by that measure while it received 4,405. The three changes were made together and not measured
singly. The second rule made no wrong move in 24 runs without a slow aggregator, and costs 0.01 with one.

**Limits.** With 8 slices each, five aggregators end with 9 slices where 8.31 would be ideal, so 1.08 is the floor. An
aggregator at 85% keeps its slices, and with fast sites the round takes 1.20. More slices would lower the first figure, but
the second needs a rule that can tell 85% from noise. These figures are from virtual time, not from real processes.

## Second design: shares in proportion to speed

**Problem.** On 128 real machines, plain TCP rates ran from 0.7 to 1.7 times the median, so the threshold almost never applied. The total rate
began to fall after 140 s of a 237 s round, and five aggregators or fewer worked for the last 25 s.

**Choice.** Each aggregator gets a speed relative to the median: its mean rate while saturated, if its peak rate agrees. A difference
within an allowance for noise counts as none, and the allowance shrinks as the round proceeds. Slices then move from those that
would finish last to those that would finish first, if the gain exceeds the discarded work and lasts for 3 s.

| Least gain for a move | Result |
|---|---|
| A twentieth of the remaining time | On 12 machines with dropouts, slices went back and forth throughout the round |
| **A tenth** | On 128 machines, shares settled at 5 to 12 slices in the first half of the round, and a tenth of the aggregators or more were idle only for the last 10 s of 144. With dropouts, moves still continue |

The two rounds of 128 machines ran on different clusters, and the scheduler changed between them, so only the idle tail is comparable.

**Limits.** A slice that overloads its recipient is passed on, up to five times in one round, and restarts each time. Where latency
limits the rate, as with 1 KB slices on shared cores, an aggregator that has lost slices also measures as slow: two of 16 ended with 14
slices of an equal share of 64.
