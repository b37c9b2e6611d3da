# What a lost aggregator or leader costs

**Problem.** The reference rounds with faults missed their targets, and the leader's recovery was a suspect: a silent aggregator keeps its slices for
15 s, and with slow sites nothing is accepted until late, so those slices restart from nothing.

**Ideal.** One of n aggregators is lost halfway. The others take over between half of its share and all of it, which adds 0.033 to 0.067 times
the lower bound for 16 aggregators, and 0.07 to 0.14 for 8.

## Measurements

Round time over the lower bound at 1bae993, with one node fault and no site fault. `plan --no-compression`, median and worst of 3 seeds:

| Workload | No fault | `--lose-aggregator` | `--kill-leader-at 0.25` |
|---|---|---|---|
| `many-slow` | 1.03, 1.03 | 1.09, 1.10 | 1.03, 1.03 |
| Replica of `production-fast` | 1.19, 1.25 | 1.22, 1.23 | 1.20, 1.24 |
| Replica of `production-slow` | 1.06, 1.07 | 1.13, 1.14 | 1.07, 1.07 |

Real processes, one run each: 256 sites x 10 MB and 8 aggregators of 5 MB/s with 56 slices, on loopback without delay and on tmpfs. Uplinks and disk
limits are in each workload's proportions. The machine was overloaded, so a difference of 0.05 may be noise.

| Like | No fault | Lost aggregator | Killed leader |
|---|---|---|---|
| `many-slow` | 1.11 | 1.21 | 1.17 |
| `production-fast` | 1.03 | 1.15 | 1.04 |
| `production-slow` | 1.11 | 1.19 | 1.13 |

The commit followed the last byte within 0.7 s in all nine. The suspicion was wrong. At 224f51a and seed 0, the site faults alone gave 1.71, 1.62
and 1.41 in `plan`, and both node faults added 0.07, 0.07 and 0.04.

**Open.** At that commit the fast replica went from 1.05 to 1.20 by the loss, with any detection time. The new slice made the running passes run
ahead, all later ones stayed ahead, and their summaries saturated the disk.

## When a silent aggregator's slices move

Simulator, 128 sites, 8 aggregators, rounds of a minute, means of three seeds.

| Rule | Lost at 60% of the round | Lost at 90% |
|---|---|---|
| At the report timeout | 1.21 | Not run |
| After 15 s | 1.19 | 1.34 |
| After a tenth of the expected round time (eab3fad) | 1.19 | 1.18 |
| **After 15 s, or once another owner is idle** | 1.19 | 1.15 |

The wait is free while the others have work. Idleness counts only in a closed round, because owners also idle while they wait for offers.

## Not changed

- **Checkpoint spacing.** One for 64, 128 and 256 sites gave 1.87, 1.82 and 1.85 for the fast replica with faults (means of 3 seeds at 0d2c086, each
  spread over 0.18 or more).
- **Restarting a moved slice from forwarded blocks.** A replica that becomes the owner already uses its sealed copies. Keeping all of the lost
  work would gain 0.033 at most with 16 aggregators, and needs sums that no digest verifies.

## A lost zone

A third of the aggregators and the leader freeze halfway. The lost capacity alone makes the rest of the round 1.5 times as long.

**The first guess was wrong:** a new leader waits 15 s for silent aggregators. The sites' reports end that wait after 2 to 3 s, and the others have work meanwhile. In the simulator, with 12 aggregators
and 1,024 sites, the round of 68 s took only 2.1 to 3.5 s more than the capacity explains, at five times of loss from 10% to 90%.
The guess held in one case: the new leader required reports from most of all uploading sites, although only an aggregator's range of sites dials it. It now counts that range.

Real processes lost more, because acceptances lagged ([N430](bugs/N430-copies-behind-sites.md)). At the loss, 59% of the bytes had arrived and 21% of the sites were accepted. The simulator's link is fair
by bytes, whereas `max_ingress` served whole reads in turn, so a small copy waited for the whole queue at each read. The live round's copies now pass that queue.

1,800 sites of 1.2 MB on 9 aggregators in three domains, with `max_ingress` set for a round of 30 s, over loopback and tmpfs. Both versions take 31 s without a fault, and the capacity explains 36 to 38 s.
The machine had a load average of 55 to 215, so the bytes are the better evidence. The last two pairs of runs alternated.

| | Round, s | Bytes sent for each accepted one |
|---|---|---|
| Before | 47.8, 45.5, 45.9 | 1.17, 1.15, 1.19 |
| Copies pass the queue | 40.3, 41.7, 45.2 | 1.06, 1.07, 1.07 |

Later single runs on an idle machine with 32 EPYC cores, also over loopback and tmpfs. The zone and the leader froze when half of the bytes had arrived.

| Sites x aggregators | The limit | No fault, s | The capacity explains, s | Lost zone, s | Sent for each accepted byte |
|---|---|---|---|---|---|
| 1,800 x 9, 72 MB | Each aggregator's one core, 94% busy | 19.7 | 24 | 21.5 | 1.01 |
| 1,800 x 9, 1.2 MB | Two cores for all nodes and sites | 23.4 | 23.4 | 27.3 | 1.23 |
| 872 x 128, 16 MiB | `max_ingress` | 31.7 | 39.6 | 47.9 | 1.21 |

All are within 15 s of the capacity. The first beats it: the aggregators used a quarter less CPU time in that round, which was the cluster's second. Why was not examined.

With 30% of the 872 sites frozen at the same moment, the round took 73.5 s and sent 1.52, and no healthy site was dropped. The history of a similar round on a busy machine passes the fault harness's checker:
964 sites and 30 aggregators, a lost zone, and 289 sites that hung halfway through their uploads.

**Not measured.** A link that is full without `max_ingress` gives copies no priority: their share then depends on TCP.
