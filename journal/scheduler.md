# The scheduler and the spool

This is the scheduler of 0.2.0. [streams.md](streams.md) describes what replaced its windows, prefetch rules and spool.

## Problem

Every site that sends at the time of a dropout may have to resend, so few should send at once. Too few leave the ingress
idle. Neither the ingress capacity nor the uplinks are configured.

## Memory by priority

### Where the time went

At eab3fad the model missed all five reference targets, and `many-slow` had risen from 1.04 (8d5057c) to 1.36. The simulator's links and disks had not
changed between the two; the policy had. A trace of one aggregator (ingress rate, sender limit, memory by use, each segment's progress) showed four causes.
The commits in between were not bisected.

- **Memory is the limit.** 256 MB leave about 2,400 blocks of 16 KiB, or 0.4 s of the replica's ingress. Every segment has a site at 240 ms, so a row lives for
  0.3 s at least. Twice the blocks alone took seed 0 from 1.22, 2.40, 1.93, 1.79 and 2.35 to 1.07, 2.04, 1.72, 1.38 and 2.11. Rebases and the disk queue often held two thirds of them.
- **The sender rate was stuck.** It could not rise while the ingress was full, so `production-fast` admitted 1,000 sites for 300, and all rebases and drops came at the end.
  It fell only after a shortfall of 50%, so `many-slow` ran at half its ingress for 40 s.
- **The delay before a rebase** was meant for small rounds, but came to 6.5 s in the replicas.
- **One pause of a real disk suspended the spool**, and the backoff kept it off. Only separate machines showed this.

### What an ideal scheduler would reach

On paper, for the `production-fast` replica, in units of the lower bound:

| Cost | Size | Reason |
|---|---|---|
| Start | 0.10 | A segment needs consecutive sites, and hardly any pass is complete before the last offer. The disk takes a sixth of the ingress |
| Resends | 0.08 | 18 dropouts x 15 sites x half an update |
| Masked lanes | 0.06 | Segment `k` masks about 1.5 / `k` of its lanes |
| Lost aggregator | 0.05 | One of 16; 0.02 for one of 128 |
| Checkpoint copies | 0.02 | |
| Last dropout | 0.15 | A site timeout and a resend at the slowest uplink, with the ingress mostly idle |

That is about 1.47, so **1.30 is out of reach for segments of consecutive sites on this disk**. The disk also needs about 1.4 bounds for summaries, sums and copies, and is
idle while early passes are blocked. `production-slow` could reach about 1.15. It loses most to the last rebase, which takes a round trip for each of 112 segments in turn: 28 s of
a replica whose bound is 144 s.

### Result

The simulator ran the replicas with weights, through a driver that draws the same kind of workload as `plan`. At 54fce20 its ticks were 200 ms apart, to save CPU time.

| Workload | Target | eab3fad, seed 0 | 54fce20, 3 seeds | Sent | Written |
|---|---|---|---|---|---|
| `many-slow` | 1.10 | 1.22 | 1.03, 1.04, 1.04 | 1.00 | 0.29 |
| `many-slow`, faults | 1.8 | 2.40 | 1.80, 1.85, 1.81 | 1.17 | 0.45 |
| `production-fast`, faults | 1.30 | 1.93 | 1.68, 1.59, 1.64 | 1.17 | 0.16 |
| `production-slow`, faults | 1.20 | 1.79 | 1.35, 1.30, 1.36 | 1.08 | 1.15 |
| `production-fast`, 8% dropouts | 2.0 | 2.35 | 2.17, 2.27, 2.17 | 1.54 | 0.21 |

Deltas and noise were not run on these workloads.

### Ablations of this policy

A run takes 1 to 2 CPU-minutes, so few rules have three seeds, and the rows come from different stages of the work. Where the last dropout falls moves one seed by about 3%.

| Rule | Workload, seeds | With | Without | Decision |
|---|---|---|---|---|
| Segments with small masks stay ahead behind a rebase | Fast, 3 | 1.62 | 1.65 | Kept |
| A long lead stays ahead, and urgency passes upstream (together) | Fast, 3 | 1.64 | 1.69 | Kept |
| The slowest sites catch up in the spool, with prefetches in turns | Slow period, 1 | 2.22 | 2.70 | Kept |
| Early segments prefetch in their turn, and late segments' mask samples count less (together) | Slow, worst seed | 1.36 | 1.90 | Kept |
| Large masks run ahead on idle bandwidth | 256 sites, noise, 8% dropouts, no spool, 3 | 2.23 | 3.76 | Kept |
| A disk is fast from 1.3 times the ingress rate instead of 1.1 (now 1.4) | 256 sites, late offers, disk at 1.2, 1 | 1.23 | 1.73 | Kept |
| Drains round the admitted passes down | One slow aggregator: slice moves, 1 | 10 | 17 | Kept |
| The limit triples while the capacity grows | Many slow, 1; three of 256 sites, 3 | 1.03 | 1.03 | Deleted; in 224f51a |
| No headroom where a drop discards it | 256 sites, noise, no spool, 3: 8% and 1% dropouts | 2.23, 1.43 | 2.14, 1.46 | Deleted; in 224f51a |
| The first 15% of the segments get full windows first | Slow, 2 | 1.38 | 1.33 | Not kept |
| A quarter more buffers, taken from the sockets' memory | Fast and slow, 1 | 1.52, 1.32 | 1.55, 1.36 | Not kept: the pool never shrinks, and a later round's slices may need that memory |
| Segments of 21 sites | Fast, 2 | 1.58, 1.22 sent | 1.65, 1.19 sent | Not kept: over 1.20 sent |
| A checkpoint for 128 sites | Fast, 1 | 1.62 | 1.60 | Not kept |

Three rules of eab3fad were deleted without a new ablation. Near segments never yielded in `regions`, where every segment mixes all round trips. Segments of 8 doubled the summaries, which
then did not fit a small disk. The spool's backoff gave way to a measured disk speed.

**Not ablated singly:** drains, even windows, the rebases' share and queue limits, backups for a stalled segment, discarding finished segments' inputs, and the lead of early passes.

### Open

- Without faults the `production-fast` replica takes 1.08 to 1.11 (2 seeds), where 224f51a took 1.05 (1 seed).
- 256 sites with noise, 8% dropouts and no spool still wait a timeout for each drop, which the speculative chain of 2cfa670 did not.
- Lanes for all segments of a pass could be requested at once, by keeping a lane masked once it is. That shortens the last rebase fourfold, for 2.5 times its bytes.
- A pass could redo a stalled segment before the drop is logged, which saves a site timeout in every round with dropouts.

## Mechanism apart from policy

This section describes the policy up to eab3fad.

In 2cfa670, nine files implemented `Engine` over one set of fields. Now `SliceFold` orders, verifies and seals without a clock, reservations
are RAII values, and `CreditScheduler` turns a snapshot into grants. [Rebasing](rebasing.md) made three parts of that commit's `core/fold` unnecessary:
the sender search (`concurrency.rs`), the speculative chain (`reconcile.rs`), and `disk_meter.rs` with its leading blocks.

### Ablations

The simulator ran the real leader and fold on the reference workloads with faults and weights; production ran at 4 times its speed with 4 MiB blocks. Each
figure is round time over the lower bound for **one seed**, taken while the policy was still changing, so differences under 3% decide nothing.
"256 sites" are the workloads of docs/scheduling.md with noise, median of 3 seeds.

| Rule | Workload | With | Without |
|---|---|---|---|
| A segment with a long lead stays ahead | Fast | 1.50 | 1.61 |
| Blocked segments keep their turn where masks are small | Fast | 1.50 | 1.58 |
| Passes up to a checkpoint are joined | Fast | 1.50 | 1.56 |
| A rebase waits while a drop is expected upstream | Fast | 1.50 | 1.55 |
| Rows that follow are summarized too | Fast | 1.50, 1.17 sent | 1.54, 1.24 sent |
| Segments of 16 instead of 21 or 32 | Fast | 1.50, 1.17 sent | 1.47, 1.19 sent; 1.54, 1.26 sent |
| Segments of 8 on a fast but full disk | Many slow | 1.95 | 2.05 |
| Inputs are spooled where a resend has no time | Slow | 1.33 | 1.90 |
| Idle sites are prefetched | Slow | 1.33 | 1.60 |
| Spooled inputs replace summaries with masks over 10% | Slow | 1.33 | 1.56 |
| Early urgent passes lead the later ones | Slow | 1.33 | 1.38 |
| A new aggregator expects 1% dropouts | 256 sites, 1% dropouts | 1.04 | 1.29 |
| Passes are urgent at 0.7 instead of 1.0 of the remaining time | 256 sites, spread uplinks | 1.03 | 1.08 |
| Large masks run ahead after 1.25 s instead of never | 256 sites, 8% dropouts, no spool | 2.19 | 3.05 |
| The same instead of after 0.25 s | 256 sites, stalls, no spool | 1.05 | 1.07 |

Two rules for distant sites have no clear ablation. With packet delay on one busy machine, `regions` took 1.18 with both, 1.15 without near segments
yielding, and 1.17 without the larger first window as well. Yielding is meant for TCP's unfairness at a real bottleneck, which that test lacks: on separate machines
the 40 ms sites had finished after 36 s of 66 s.

### Against 2cfa670

Real rounds on the machines of docs/scheduling.md, median of 3 seeds, as 2cfa670 / 244c2c8 with noise. The old `bench` delays the client by a sleep and the new one delays packets, so the last two rows do not compare the schedulers.

| Workload | `adaptive` | `none` |
|---|---|---|
| Uniform | 1.03 / 1.04 | 1.03 / 1.04 |
| Uplinks spread 20x | 1.05 / 1.05 | 1.07 / 1.06 |
| Ready over 30 s, lowest ID last | 1.09 / 1.07 | 1.52 / 1.51 |
| 20% stall or restart for 1 s | 1.04 / 1.05 | 1.11 / 1.06 |
| 1% drop out, 1% never appear | 1.25 / 1.24 | 1.52 / 1.58 |
| 8% drop out | 1.19 / 1.40 | 1.84 / 2.14 |
| One aggregator at 40% | 1.05 / 1.10 | 1.09 / 1.11 |
| Round trips of 10 to 300 ms | 1.04 / 1.05 | 1.04 / 1.06 |
| All round trips 300 ms | 1.03 / 1.34 | 1.04 / 1.29 |

At 54fce20, `adaptive` with 8% dropouts measured 1.17.

### What failed

- **A sender rate taken from the granted senders.** A slow disk or a blocked chain looked like slow sites, all 1,800 were admitted, and
  their rebases all fell at the end: 2.25 on the replica. The rate is now a maximum, and a shortfall counts only sites with credit.
- **Letting the limit drift down until the rate falls.** Spread uplinks took 1.09 instead of 1.02.
- **A fixed shortfall of 12%.** With 25% noise on the ingress the limit doubled repeatedly: 1.91. A threshold that grows with the rate's noise gave 1.53, in
  a run that also had twice the slices.
- **A later urgency threshold after a drop** gained 1 to 2% for production, and lost 9% with many slow sites.
- **No speculative chain** has a price: 256 sites with noise, 8% dropouts and no spool wait for each drop, and their summaries save little.
- **Adding whole rows** instead of each block as it arrives makes the buffers cold. A CPU-bound loopback round on a busy machine took 19 to 50% more
  aggregator CPU time than 2cfa670, with the other changes of that time included.

## The first design

The rest of this file describes the scheduler of 2cfa670.

### Method

`shardfold plan` runs the production engine on modelled links, and the whole suite of `bench/scheduling.py` takes 6 s
there. Every step below was tried on the model, and the result then measured with real processes. Figures are round time
over the lower bound, median of 5 seeds, without a spool / with the default.

| Step (model) | Uniform | Late offers | Stalls | 1% dropouts | Round trips |
|---|---|---|---|---|---|
| 1. Start with all sites, lower the limit while throughput holds | 1.17 / 1.08 | 1.57 / 1.52 | 1.54 / 1.29 | 1.63 / 1.16 | 1.32 / 1.04 |
| 2. Count bytes, start from 64 sites, prefetch beside running passes | 1.02 / 1.02 | 1.51 / 1.08 | 1.05 / 1.04 | 1.58 / 1.06 | 1.02 / 1.02 |

Step 2 also corrected the model, which had been copying discarded speculative sums, and raised the suspect threshold from a
tenth to a quarter of the timeout. Its parts were not timed separately.

### What failed

- **Counting completed blocks as throughput.** Sites in lockstep finish blocks together, so a 25 MB/s link showed 41 MB/s.
  The inflated capacity made every epoch look idle, and the limit grew without bound. Bytes now count as they are read.
- **Starting with every site.** The first blocks then took 0.65 s, healthy sites became suspects, and speculation wasted 10%.
- **Not prefetching a site whose pass is moving.** With late offers every pass restarts all the time and looks busy, so
  nothing was prefetched (1.52).
- **Counting credit in bytes and granting it by priority** was rejected on paper: under per-connection fair queueing a
  site's own slow uplink and a full ingress look alike. Only total throughput tells them apart.
- **Spool reads at equal rank with writes.** At production scale with 2 Gbit/s sites, 1% dropouts and a lost aggregator,
  recomputation starved the ingress: 25 min, and 27 min with uplinks spread 20x. Limiting queued reads gave 24 and 16.5 min.
  The rest was windows that grew on fast spool reads and then held all memory for network rows. Measuring the window only on
  network rows, and letting prefetch use more memory, gave 16 min for both.
- **Ignoring a full write queue while no pass used the network.** One aggregator in a CPU-starved run sent everything through its
  slow disk for 129 s of a 61 s round.
- **Calling the disk slow at a backlog of 0.1 s** instead of a full queue. Real disks pause that long, and 8% dropouts went
  from 1.18 to 1.25-1.40. Reverted.
- **Extrapolating a site's rate from zero bytes.** An overloaded aggregator accepted 13 connections late, and the leader
  dropped those sites as too slow for a 24 h deadline. Lag now counts only once a site has connected.

- **A 100 ms allowance before a site counts as lagging.** It hid up to 40% of a slow site's own time, so a site that missed the
  deadline by 3 s was accepted. The independent promise check found it. Lag now starts after 1.25 round trips.
- **Undoing an increase of the sender limit that gains nothing.** On separate machines the limit ran far above the senders
  needed, and a replica of production sent 2.11 bytes for each accepted one. With 20% noise on the modelled ingress the old
  rule sent 1.78 and 1.67 (two seeds; 1.46 without noise), and the new one 1.85 and 1.56. No clear gain, and stalls went from 1.07 to
  1.11, so it was not kept. [The search](#the-sender-limit-as-a-search) solved the problem.
- **Tasks for every pass of a round.** With 10,000 sites and 128 slices on an aggregator, each report walked 40,000 tasks. Tasks
  now exist only within two connection limits of the first needed site. That alone did not make 10,000 x 1,024 finish on one machine.

### The three policies, measured

With a fast disk the default is within 2% of the better fixed policy on all workloads, and ahead of both on none. With a disk at 60%
of the ingress it is better than both with late offers (1.53 / 1.32 / 2.79), and 12% behind no spool with dropouts.

### Policies on slow disks

Model, ingress 25 MB/s, 2 seeds; stream only / default / spool everything. docs/scheduling.md has the measured comparison.

| Disk | Uniform | Late offers | 1% dropouts |
|---|---|---|---|
| 10 MB/s | 1.02 / 1.02 / 2.64 | 1.51 / 1.51 / 5.32 | 1.53 / 1.55 / 4.96 |
| 20 MB/s | 1.02 / 1.02 / 1.51 | 1.51 / 1.25 / 2.76 | 1.53 / 1.37 / 2.43 |
| 35 MB/s | 1.02 / 1.02 / 1.02 | 1.51 / 1.24 / 1.70 | 1.53 / 1.26 / 1.45 |
| 60 MB/s | 1.02 / 1.02 / 1.02 | 1.51 / 1.13 / 1.13 | 1.53 / 1.15 / 1.16 |

### Unreliable sites

Refusing a site after repeated drops would punish one that has recovered. It gets a barrier group instead: later passes
request nothing until its bytes are in, and the spool takes it first. That costs time when there is no spool, but no resend.

### The sender limit as a search

On separate machines the replica of production with fast sites sent 2.11 bytes for each accepted one, and missed its 20 minutes.
A one-machine copy (16 aggregators, 1,800 sites, a rate limiter patched into the disk calls) reproduced it, and a trace showed
two causes. The limit rose at every shortfall, which noise supplies. A pass's urgency came from row times that the surplus
senders had inflated, so that all 1,800 sites ended up sending.

| Change | Measured | Model |
|---|---|---|
| Before | Replica 294 s, 2.14 sent | Replica 2.04 (worst of 5 seeds 2.90), 1.64 sent. 1% dropouts without a spool 1.50 |
| c77c464: the limit is a measured capacity over a measured rate per sender, and urgency follows from it. A slow disk keeps leading blocks after a drop, and can recover | Replica 206 s, 1.42 sent | 1% dropouts without a spool 1.40 to 1.33 (other seeds). Late offers on a disk at 60% 1.37 to 1.46 |
| c687bf5: a decrease continues through noise, and the disk's speed is averaged over 2 s | Replica 200 and 206 s (other seeds), 1.45 and 1.46 sent: no gain there | Late offers on that disk 1.46 to 1.39. Replica 1.65 (worst 1.75), 1.37 sent |

On separate machines the replica then took 200.5 s instead of 275.4 s. The parts of each commit were not timed separately. The search has a price without a spool: uplinks spread 20x went from 1.03 to
1.11 (worst 1.16; model 1.02 to 1.05). A site gives its whole uplink to the one aggregator that pulls from it during a
search, so that aggregator overestimates the rate per sender and holds too low a limit for several seconds. Raising the limit at
once on a shortfall would remove that, but it is the rule that caused the 2.11.

A two-aggregator replica with slow sites gave 232 to 399 s on both sides of these commits, on shared cores. It decided nothing.

### A slow disk's queue

Two refinements were measured on a disk limited to 60 MiB/s each way, against 100 MB/s of ingress. Times are in seconds, by seed.

| Version | Late offers | 1% dropouts |
|---|---|---|
| A queue of 0.1 s | 81.8, 83.9, 85.3 | 80.9, 95.1, 94.0 |
| A queue that grows to 0.5 s as the disk nears the ingress rate (**kept**) | 80.9, 80.2, 85.0 | 77.2, 94.1, 95.3; again 79.8, 97.7, 96.2, 95.5, 96.9, 100.0 |
| The same, and a search after every shortfall once resends are likely or the mean is below 75% of the capacity | 79.8, 80.3, 81.2 | 78.6, 89.7, 89.7; again 78.1, 97.5, 95.3, 89.8, 89.6, 106.4 |

The longer queue gains about 2% with late offers, and nothing with dropouts. The 1.31 against 1.37 in its commit message is that of
both refinements together. The second one gains 2 s in the mean of the nine pairs with dropouts, whose deviation is 4 s, and
loses 1% in the model with a noisy ingress (replica 199.8 to 201.5 s, 6 seeds). It was not kept.

**Open:** with dropouts on that disk the default takes 1.61 and no spool 1.44 (6 seeds), where the model has 1.38 and 1.39. Before the search
it was 1.57 against 1.64 (3 seeds). A guess, not tested: sums and the coordinators' log wait behind spool writes on the shared device.

### Many hung sites

The leader takes a quarter of the sites being silent with heartbeats for an overload ([overload.md](overload.md)), and suspended
all drops until the deadline. Sites that read their updates from one hung file server look the same. An overload delays
handshakes and single blocks, but a site with an open connection and credit sends something to someone within four timeouts.
A site that does not is no longer evidence of an overload. In the leader's test, 20 such sites of 40 are dropped between 120 and
170 s at the default timeout, instead of after the deadline. Sites without a connection still wait for the deadline.

### Equally slow sites

If all sites are equally slow above 10 MB/s for each aggregator, none counts as lagging, and the round passes its deadline. Two
remedies were rejected on paper, because a false verdict drops every site and aborts the round:

- The search shows whether throughput follows the sender count, but only with more than 64 sites, and epochs on shared cores vary by 25%.
- An earlier round's capacity would blame the sites for an aggregator link that has since become slower.

### `plan`

Unequal aggregators get slices in proportion to their rates (d01daf4). With rates spread 2.5x the prediction is 52.9 s against 52.8 s measured.

Seven rounds that the model had not been compared with were within 10%, but two had the wrong bottleneck:

- With a window short of a 300 ms round trip, the aggregator took its reduced rate for its capacity. `round explain` reported 25.7 s
  of 26.9 s on the network, and `plan` blamed the sites. Time in which no credit is older than 1.25 round trips now counts as
  waiting for credit: 30.3 s of 30.5 s in the model of that round with 4 threads, and 1.7 s of 17.4 s with four times the memory.
- After a lost aggregator the extra time is all on the network, which was no candidate, so 0.5 s of idle time won.

`plan` also reported 0.95 bytes sent per accepted byte after a loss, because it left out what the lost aggregator had accepted.

### Benchmarks on shared cores

Ten concurrent rounds on 8 cores gave 1.07 to 1.09 for uniform sites, because the emulated links lose every pause above 30 ms.
The default policy took its starved disk for slow, and had 1.38 with 8% dropouts against 1.21 for spooling everything. Five
16-aggregator rounds at once starved the process that runs all sites until their heartbeats stopped for 5 s, and most were dropped.
The suite therefore runs with one thread for each aggregator and at least 1.5 cores for each round.
