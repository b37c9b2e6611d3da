# What broke on separate machines

The figures and their method are in figures-0.1.0.md. Deployment and 245 rounds with power loss, partitions and pauses passed
at the first attempt on 8 server machines. The failures came with size and unequal machines.

## Queued copies excluded half of the aggregators

**Problem.** The first round of 866 sites x 2 GB ran at 10.2 GB/s for a minute. Then the leader marked 64 of 128 aggregators
unreachable, which is its limit, and the rate fell to 4.8 GB/s. No site was accepted in 312 s, and the round was aborted.

**Wrong guess.** Sites' complaints under overload: round trips were 240 to 310 ms. That would exclude the slowest machines,
but the fastest ones were among the excluded. The logs had 672 copies refused with "at its limit of downloads", and 3 timeouts.

**Cause.** 496 sites sent at once, so a fast aggregator sealed several checkpoints x 8 slices close together. It serves 4 copies at a
time, to saturated destinations. The leader timed each copy from its order, added a second destination after 3.6 s, which
lengthened the queues, and took the third timeout as proof that the source was cut off. The source's slices then restarted
from nothing on the others. The leader does not log why it excludes a node, so this is inferred from the above and from the fix's effect.

| Option | Result |
|---|---|
| A longer fixed timeout | Not tried: the queue grows with the checkpoints in flight, so no constant fits |
| Destinations report failed connections | Not tried: the most exact signal, but it changes the reports |
| **The timer restarts whenever the source or the destination completes any copy** | The round committed in 236.6 s, with no such warning in any status sample |

The second run also had two changes that were not measured singly: one write for each block, and the recognition of overload from
mass silence. The price of the rule is that a source which is really cut off is noticed only once its destinations have no other copies to complete.

## `plan` predicted less than the lower bound

It gave 78 s for a round whose bound is 122 s, with 0.59 bytes sent for each accepted byte: 512 of 866 sites. Its model
connected each site once. The engine closed those beyond the connection limit, and the model dropped them as silent. No
earlier scenario had more sites than connections. The model now follows the leader's window, and gives 125 s.

## Late aggregators lost their slices

**Problem.** Two live aggregators lost all their slices in the first 2 GB round, probably because the tunnel delayed their reports
by over 2 s. Each such move restarts eight slices and makes eight other aggregators the slowest.

| Option | Result on 128 aggregators with 600 Mbit/s links |
|---|---|
| Wait a tenth of the round, unless the aggregator has closed its connections | Five live aggregators still lost their slices. A running aggregator closes its connections too, when its own request times out |
| **Count only connections that close within 1.5 s of the last report** | Five were late for 2.5 to 3.7 s, and all kept their slices. The round was no faster: 1.31x against 1.28x, on other machines and with half as many site machines |

The price shows when a machine vanishes without closing anything: the destroyed aggregator's slices moved after 15 s, not 2.

In the second of those rounds one aggregator was excluded because "1 sites have not reached it". Two complaints at one instant
opened the case, and one lasting complaint confirmed it. Two sites must now complain throughout, unless no target reaches
the aggregator. That change has a unit test, and has not run on separate machines.

## Open

- **The ratio on one-core machines.** It went from 1.93 to 1.83 only, although the round went from 236.6 s to 143.6 s: in the smaller
  cluster plain TCP was 1.56 times as fast. The aggregators reach 59% of that rate. Why their traffic costs the tunnel more than
  plain TCP does was not found; credits and 500 connections instead of 8 are the candidates.
- **Moves chase noise when sites drop out.** The round with faults made 467 moves for balance, against 135 without faults. What they cost
  or gained was not measured.
- **The spool turns itself off on a saturated core.** In the round with faults, 24% of the received bytes were resends.
  `--spool-policy all` was not tried.
- `round explain` counted 194 s of disk time for an excluded aggregator that was idle.

## Measuring

- A 1-core machine received 260 MB/s of plain TCP in a cluster of 23, 169 MB/s in one of 256, and 107 MB/s in one of 1,000. Rounds that were
  sized on the first figure took twice as long, which left no time for the round with faults to commit, or for a download by all sites.
- Larger blocks did not help the tunnel: 144 sites on two 1-core aggregators took 16.0 s with 64 KiB blocks and 15.7 s with 128 KiB.
- The first bandwidth test gave 12.6 GB/s, with nothing received on ten machines, probably because senders connected before those
  listened. The bound uses the repeated test, 14.2 GB/s, which is the stricter one.

## The reference workloads with real round trips

One round each, seed 0, on a fresh cluster. docs/performance.md has the method. At `b269a4a` half of the aggregators had 2 cores.

| Fold | Workload | Over its bound | Sent | Written | `plan` |
|---|---|---|---|---|---|
| Chained passes (`b269a4a`) | `many-slow` | 1.93 | 1.00 | 0.72 | 2.01 |
| Chained passes | `production-fast` replica, faults | 2.75 | 1.57 | 0.38 | 2.25 |
| Rebasing (`6fcad2b`) | `many-slow` | 1.59 | 1.03 | 0.30 | 1.04 |
| Rebasing | `production-fast` replica, faults | 2.46 | 1.25 | 0.18 | 1.53 |

- **The opening handshakes excluded three healthy aggregators.** With all 1,500 sites connecting at once, 4 to 53 of them took over 3 s to
  reach one aggregator, and the leader moved its slices for the rest of the round. The simulator's handshakes cost no CPU time, so it never did that.
- **Slices moved on start-up noise** in the replica, at least 60 of them in 15 s, and many moved again 5 s later.
- **One healthy site was dropped as silent**, with a site timeout of 7.5 s. [Starved local runs](progress-leases.md#starved-machines) later showed the same symptom.
- **Seven site machines are too few.** Each sent about 128 MB/s with either fold, where 212 were needed, and its tunnel process used 60 to 80%
  of a core. That this is the limit is inferred: plain TCP was not measured, and should have been first. Use three machines for each round trip.

None of these rounds was repeated after the later changes to exclusion, leases and receive buffers.

## The rebased fold

At `6fcad2b`, with 7 site machines, `many-slow` took 1.59 times its bound and the `production-fast` replica with faults 2.46, with one healthy site
dropped. In the first, the leader excluded three aggregators that were only working through their handshakes. A rising count of sites now renews
that lease, and `52664aa` took 1.34 on a faster link. `production-slow` took 2.3 with 21 site machines, so too few of them is probably not the
whole cause; where its time goes is not known. Of two `many-slow` rounds with faults, one was unfinished at 550 s. The other had committed by then,
but the machines were released before it reported its time.

## Where the time of those rounds went

Each run below is one round or period of seed 0, with the leader's status sampled every second and each machine's counters every two. Plain TCP filled
the links. They used BBR, except the last.

**`production-slow` with faults at `eab3fad`: 331 s, where `plan` gave 239.**

| Seconds | What happened | Why the simulator missed it |
|---|---|---|
| 0 to 40 | 13 of 16 aggregators took 6 to 30 of 93 MB/s. The spool suspended itself within 6 s and mostly stayed off, on a disk that was 13% busy | Its disk has no latency spikes, and its handshakes cost nothing |
| 22 to 165 | The leader took those rates for degraded machines, and moved over 130 slices. Nothing was accepted before 211 s, so each restarted from nothing | It keeps 2 aggregators, which do not diverge |
| 215 to 331 | Under 15 MB/s for most of it, but 23,000 packets a second: a rebase cost one packet in each direction for each row of each site | Packets are free in it |

Masked lanes now travel in batches: a request waits up to 10 ms for others, and the site answers all that it has with one write. With that and an early
form of the present scheduler, `production-fast` with faults went from 2.46 to 1.72 times its bound. The two changes were not timed singly.
Two aggregators then showed a state that the simulator had not: prefetched blocks kept a slow disk full, the granted segments waited behind them, and
the low rate raised the prefetch. Prefetch now stops on a long disk queue.

**A `production-slow` period** had folded 24% after 137 s. The download overflowed the egress and lost the uploads' credit
([download-order.md](download-order.md#loss-as-a-signal)). No group was complete for 90 s, and prefetch, which alone could use the ingress, kept stopping.

**A `production-fast` period** took 232 s. During the download almost nothing was compressed: the tunnel took half of each 3-core aggregator,
whose threads waited for a core 1.7 times as long as they ran, so the codec backed off. Periods need larger machines.

**Wrong guesses.** Too few site machines: 21 were half idle, and 14 do as well. The synthetic sites' own work is under half a core on each.
The reference of uploads being unused at scale: it was the backoff above.

**`regions` with BBR** retransmitted about 30% of its segments into the links' short queues, and its upload took 1.45 times the bound.

## 1,000 nodes with faults and the download

docs/performance.md has the figures. Three things went wrong.

- **One of 869 downloads failed** after 98 s: every attempt to reach both holders of one slice had timed out, although they served the other sites. The
  site's machine was 85% busy. The cause was not found. A synthetic site does not retry, and `bench` sets no cutoff, so the round waited for the operator.
- **The new leader moved 236 of 4,096 slices** 19 s after the old one was killed, for rates that the download and the late offers had set.
- **The download used 69 of 97 MB/s for its first 30 s**, while the pacer recovered from its first burst, and 88 afterwards.

## What remains at `54fce20`

| Workload | Where the time above the bound goes |
|---|---|
| `production-fast` period | 45 s until enough groups are complete, and a tail of 30 s in which the last dropouts' segments resend |
| `production-slow` with faults | The spool took about 3,000 writes of 16 KiB a second for 30 s, and then mostly stopped, with the disk a third busy. The last 100 s are resends at the slowest uplinks |
| Its period | The spool peaked at 5,600 writes a second on a disk that was under half busy, and the ingress stayed near 60% for two minutes |
| `many-slow` | The ingress stays at 80 to 92%. The busiest aggregator of one round waited 123 s for memory |
| `regions` | The ingress stays at 78% with CUBIC too, with 4,000 retransmissions a second |

The likely limit of the spool is its 8 concurrent writes of one block, each on a blocking thread; that is inferred. Writing several rows of a site at once
was not tried. The simulator needs a cost for each disk operation and packet loss before it can guide that work.
