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

## Third design: moves in a round only for a degraded aggregator

**Problem.** Speeds came from the fold's capacity estimate. Slices moved on its noise. Worse, a rate below half of that estimate
was no sample, so a link that fell to a fifth during a round went unnoticed. The old code is `placement/live_balance.rs` and
`aggregators/speed.rs` at 035977b.

**Choice.** A rate is bytes over the time for which the aggregator was not idle. Its mean sets the next round's shares. During a
round, slices move only once an aggregator's share takes 1.25 times the even duration and it has lost 5 s.

Simulator, 128 sites with a 4x spread of uplinks, 8 aggregators, 64 slices, no spool, rounds of about a minute, means of three seeds.
Round time over the ingress bound, in the first and the second round, and the moves in both. The first column ran on the earlier fold.

| Aggregators | Second design | No moves in a round | **Third design** |
|---|---|---|---|
| Equal | 1.03, 1.03; 0 | 1.03, 1.03; 0 | 1.03, 1.03; 0 |
| Equal, sites are the limit | 1.50, 1.50; 0 | 1.53, 1.51; 0 | 1.53, 1.51; 0 |
| Equal, dropouts and restarts | 1.44, 1.47; 0 | 1.45, 1.55; 0 | 1.45, 1.55; 0 |
| Each redrawn within 40% every 10 s | 1.09, 1.17; 18 | 1.10, 1.24; 3 | 1.09, 1.15; 17 |
| 85% to 115% | 1.10, 1.09; 5 | 1.19, 1.10; 2 | 1.19, 1.10; 2 |
| 70% to 170% | 1.14, 1.14; 10 | 1.66, 1.10; 9 | 1.10, 1.10; 9 |
| One at 40% | 1.07, 1.07; 8 | 2.36, 1.07; 5 | 1.07, 1.07; 5 |
| One falls to 20% after 20 s | 5.68, 1.04; 7 | 3.32, 1.18; 7 | 1.06, 1.04; 8 |
| One lost after 33 s | 1.16, 1.29; 9 | 1.28, 1.28; 8 | 1.28, 1.28; 8 |

Small differences cost their first round. The last row lost because 8 slices do not divide among 7 survivors, and nothing evens that
out any more. With 14 slices each it is 1.12, 1.17. The default is therefore one slice for each other aggregator, from 8 to 32, while
slices stay above 256 KiB. Replicas still go to 8 partners, so the chance that two lost disks share a slice does not grow with that.
A new owner that is no partner copies the base, which costs as much as one site's upload.

| Variant, on the earlier fold | Result |
|---|---|
| Threshold of 1.5 | 1.47 for 70% to 170% |
| No threshold | Up to 0.06 faster with varying rates, with twice the moves |
| The gain must last for 3 s | No gain, so it was deleted. It had hidden that a plan used reports from before the last move |
| No least gain of 10%; no preference for the holder of the base | No difference. Both stay: the first for the result on real machines above, the second because it saves a copy |

On the rewritten fold, a threshold alone made 81 moves among 16 equal aggregators when sites were the limit: the first connections
gave some a lead, and then each rate followed its share. The required loss of 5 s, and 5 s between moves, ended that.

**Limits.** With fewer than 9 aggregators, or slices at the size limit, a lost aggregator's slices can still divide unevenly. Links that
really vary by 40% still cause moves. The timeouts for a silent aggregator were not part of these runs.

## Fourth design: an accrued lag

**Problem.** On separate machines, a replica of production with slow sites made over 130 moves. For its first 36 s, 13 of 16 equal aggregators
received at a third of their link or less, and later single ones stalled for 10 to 15 s. The scheduler set those rates, and the leader extrapolated them.

**Choice.** An aggregator must be 8% of the round behind the median one. Even then its slices stay until another is idle, since waiting costs no
throughput before that, or until its peak rate over a quarter of the round shows that it cannot be fast enough. The third design is at eab3fad.

The simulation and the cells are those of the third design, with blocks three times as large, shortly before f148456:

| Aggregators | Third design | No moves in a round | Only when another is idle | Only by the peak rate | **Both** |
|---|---|---|---|---|---|
| Six start at 7 to 35% for 15 s | 1.28, 1.31; 109 | 1.26, 1.26; 2 | 1.26, 1.26; 2 | 1.26, 1.26; 2 | 1.26, 1.26; 2 |
| A random one at 12%, every 8 s | 1.37, 1.41; 80 | 1.44, 1.45; 6 | 1.36, 1.28; 16 | 1.47, 1.50; 14 | 1.34, 1.32; 40 |
| Each redrawn within 40% every 10 s | 1.10, 1.16; 30 | 1.10, 1.24; 3 | 1.07, 1.13; 6 | 1.13, 1.27; 10 | 1.07, 1.16; 17 |
| Equal, sites are the limit | 1.67, 1.52; 9 | 1.67, 1.53; 1 | 1.67, 1.51; 1 | 1.67, 1.53; 1 | 1.67, 1.51; 1 |
| 85% to 115% | 1.19, 1.10; 2 | 1.19, 1.10; 2 | 1.10, 1.10; 2 | 1.11, 1.10; 4 | 1.11, 1.10; 4 |
| 70% to 170% | 1.11, 1.10; 10 | 1.66, 1.10; 8 | 1.14, 1.10; 9 | 1.13, 1.10; 9 | 1.13, 1.10; 9 |
| One at 40% | 1.08, 1.07; 6 | 2.36, 1.07; 5 | 1.07, 1.07; 5 | 1.11, 1.07; 5 | 1.11, 1.07; 5 |
| One falls to 20% after 20 s | 1.07, 1.18; 10 | 3.32, 1.16; 7 | 1.15, 1.04; 7 | 3.32, 1.16; 7 | 1.15, 1.04; 7 |

The peak rate wins nothing here. It stays for 16 aggregators at 70 to 170%, where little is accepted before the first is idle, so that late moves
discard much: 1.10 with it and 1.16 without. A real degradation costs 0.02 to 0.08 more in its first round than before.

| Variant | Result |
|---|---|
| No interval between moves | 48 moves instead of 38 under start-up noise, before the quarter of a round was required |
| Any recipient, not only a less loaded one | 18 moves instead of 10 with one of 16 at 40% |
| No least gain of 10% | No difference in five workloads. It stays for the second design's result on real machines |
| A lag of 16 or 20% suffices alone | 1.13 and 1.17 for 70 to 170%, and 20 moves with one at 40% |
| The recipient must be less loaded even after the move | With one at 40%, the moves come at the end instead, and are more: 25 in two rounds |
| An owner that lags only by a ninth slice is not degraded | 5 moves, but 1.12 where the late moves give 1.04 to 1.09 |

**Congested links.** With three aggregators at 0.6 Mbit/s, reports came up to 10 s late. All slices left an aggregator and came back every 30 s.
The interval between moves now doubles, and an aggregator that has returned once keeps its slices for 15 s. That round logs 7 sets of moves instead of 23,
and still does not commit within 200 s, where its links allow 75 s: one peer's slow dial excludes an aggregator while the third is late.

**A returning site.** After an outage of 1 to 3 s, a site reached some aggregators a moment before the others. Those became idle, and the rest had a recent
rate near zero, by which the leader also divided their spooled inputs. It expected gains of up to 89 s from moving slices that were nearly finished,
in 18 of 64 real rounds on a busy machine. Spooled inputs now count as received, and the lag must last 1 s: 0 of 64. The two changes were not tried singly.
With 2 s, the simulated round with one of 16 aggregators at 40% exceeded its limit of 1.10.

## Fifth design: saturated and far behind

**Problem.** On separate machines, three of 16 equal aggregators lost 3 to 6 of their 15 slices. Busy time included waiting for sites, and once any
aggregator was idle, a lag of 8% sufficed. A new leader reset all speeds and undid the shares. The fourth design is at 76d00dd.

**Choice.** Time counts only while bytes arrive. An owner must be slower than the median and a quarter of the round behind, or 8% behind at a rate
that has been steady for a quarter. Idleness is no trigger.

Simulator with the fold of 76d00dd, 256 sites, 16 aggregators, 128 slices, one seed. The first round's time over the ingress bound; the moves in two rounds:

| Aggregators | No moves in a round | Lag of 8% | 15% | 25% | **25%, or 8% if steady** |
|---|---|---|---|---|---|
| Equal, sites are the limit | 2.09; 0 | 2.09; 10 | 2.09; 0 | 2.09; 0 | 2.09; 0 |
| Equal, uneven sites | 1.37; 0 | 1.37; 20 | 1.37; 0 | 1.37; 0 | 1.37; 0 |
| Six start at 8 to 33% for 12 s | 1.20; 0 | 1.50; 78 | 1.37; 78 | 1.20; 0 | 1.20; 0 |
| Another one at 12%, every 8 s | 1.14; 0 | 1.33; 86 | 1.14; 0 | 1.14; 0 | 1.14; 0 |
| 85% to 115% | 1.19; 6 | 1.12; 8 | 1.19; 6 | 1.19; 6 | 1.11; 8 |
| 70% to 170% | 1.64; 15 | 1.12; 19 | 1.16; 19 | 1.35; 15 | 1.12; 18 |
| One at 40% | 2.45; 5 | 1.18; 5 | 1.11; 5 | 1.17; 5 | 1.11; 5 |
| One falls to 20% after 20 s | 4.02; 7 | 1.23; 19 | 1.16; 25 | 1.25; 7 | 1.26; 13 |

The ratio for 70% to 170% is 1.08 to 1.14 over three seeds. If only the degraded owners may give up slices, and not the other steady ones, it is 1.13 to 1.17.

| Fault on real processes | Rule |
|---|---|
| One restarting site served four equal aggregators unevenly. One got a speed of 0.19 and lost 7 of its 8 slices | Waiting for sites that are slow at most aggregators is not saturation, and speeds whose ranges overlap are equal. The two were not tried singly |
| At 0.6 Mbit/s, an equal aggregator lost 2 slices, probably because eight blocks complete together every 9 s | The lag must exceed the incomplete blocks. Its gain is not measured |

With four aggregators under `tc` at 10, 10, 10 and 4 Mbit/s, two rounds took 34.4 and 30.0 s, and 34.6 and 30.1 s with the fourth design (one run each).

**Requested blocks.** A slow aggregator's credit can be several seconds of its link, and those blocks arrive even after a move. The plan counts them as
the donor's, and a degraded owner may give slices to any healthy one. With four simulated aggregators, one at 0.19, 0.20 or 0.21 of the others' rate, the two changes
together took the round from 1.30, 1.23 and 1.16 times its bound to 1.11, 1.11 and 1.12.

**Limit.** An aggregator whose own scheduler holds it at a steady low rate looks like slow hardware.

**Silent owners.** The estimator of report gaps and the allowance for each site are gone. The timeout is 2 s, or 15 s once most reports have been late
or the leader is new. A silent owner that most sites report as unreachable loses its slices at once, where it kept them for 15 s.

## Sixth design: slower throughout a quarter of the round

**Problem.** With 10,000 sites and all nodes on two cores, one of two aggregators lost its only slice. The fifth design, at 6a3d681, had two thresholds for
the lag, a test for steadiness, four running rates and a doubling interval between moves.

**Choice.** The meter keeps samples of 2 s. An owner is degraded if it is 8% of the round behind and every sample of the last quarter is 8% below the median's
rate. The plan assumes each donor's peak rate. A move clears the samples, which replaces the interval.

In the simulation of the fifth design, three seeds: 1.11 to 1.13 for 70% to 170%, and 1.08 to 1.10 for 85% to 115%.

| Attempt | Result |
|---|---|
| Only the plan at peak rates, without the comparison with the median | A stalled aggregator lost slices after 19 s instead of 25, on its lag alone |
| Saturated while three quarters of the connections respond | Two of four runs with 10,000 sites moved a slice, for 12 and 24 kB/s: the owner was waiting for a few connections |
| Sites that were once slow count against saturation | In seed 1974 the only owner was never saturated, so a returned aggregator got nothing |
| **Not saturated while most aggregators wait for a core, or most listed waits are for connections** | No move for speed in any later run |

**Congested links.** At 0.6 Mbit/s, one of two runs excluded an aggregator: five of eight sites' dials timed out for 30 s in its link's queue. An aggregator that
receives at over half of the median rate is now exempt. Three further runs took 56 to 58 s without a move.
