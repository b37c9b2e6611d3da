# What the simulator runs, and what it found

**Problem.** A faulted round on real processes takes seconds, and cannot be replayed. The rare cases are overlaps of two
or three faults.

**Options.** A simulated tokio runtime would also cover Raft and the sockets, but needs every crate's I/O behind a trait.
Driving only the state machines of `core` needs models of the rest, and costs about 13 ms of CPU for a seed of 15,000
events. We chose the second; it was not compared with the first. Its price is that the aggregator's call order is written
twice. One difference showed: the model refused a site that connected before the assignment arrived, the real process
waits, and a small round took 252 ms instead of 3.

## Bugs found

A seed reproduces only on the commit before its fix.

| Seed | Frequency | Bug | Fix |
|---|---|---|---|
| 29 | 1 in 80 | A deposed leader told a site that its round did not exist | Offers pass the read barrier |
| 481 | 1 in 80, mostly at the minimum budget | After a slice moved in, later passes kept all memory while their sites were disconnected. The round never ended | `fold/revoke.rs` |
| 2911 | 1 in 250 | With `site_timeout` of 2 s, a healthy site was dropped while its poll was at the old leader | Minimums of 5 s and 10 s |
| 1448 | 1 in 4,000 | Sites were dropped for not reaching the only working aggregator | Timers stop below two aggregators |
| 8722, 24641, 47160 | 1 in 10,000 to 100,000 | A site was dropped for an aggregator's partition: it was the only target, the drop beat the confirmation, or a silent site counted as proof of reachability | `check_reachability` |
| 1196 | 1 in 3,000 | The only copy of the first checkpoint was corrupt. The engine skipped it because a later pass was sealed, and waited for its acceptance to free disk space | The first checkpoint is always needed |
| 14452 | 1 in 100,000 | One bad read deleted an intact copy of the base while the other copy was corrupt, and the round aborted | `Action::VerifySum` |
| 28192 | 1 in 100,000 | 14 blocks in a budget of 11: running jobs of a discarded task were not counted | They count until they end |
| 65981 | 1 in 100,000 | The fix for 481 missed a dead site inside the horizon whose pass reached beyond it | Credit is revoked by pass |

No seed gave a wrong result. Two failures were the checker's. It excused a lost copy only after the holder's registration,
although the holder's process starts earlier (seed 2020). And it called a site healthy whose heartbeats were absent for
5 s, against a timeout of 2 s, under 2% message loss (seed 87370); three consecutive lost calls in 5 s now count as that site's fault.

## Removing each safety rule

15 rules were disabled one at a time. 500 random seeds caught 6: the checks of site bytes, upstream order and upstream
bytes, the live round, keeping the base, and the empty pass. The others are second lines of defense, or need a message
delayed across two log entries. The model check caught the live round, the current prefix, the drop of an accepted site,
the current holder, `changed_at` and keeping the base. Scripted tests caught 13, all but two rules of collection; sparing
the files of rounds above `last_round` had no test at all until then. Random simulation alone is not enough for these rules.

## One simulator for faults and for `plan`

`plan` had its own leader and its own interpreter of the fold's actions, on blocks without content. Rebasing depends on the values, and a
production round has 824 million blocks.

| Option | Outcome |
|---|---|
| Every aggregator, at full size | Not tried: one aggregator took 6 s even without content |
| One aggregator, whose reports are mirrored for the others | Not tried: slice moves and copies break the symmetry |
| **Two aggregators with their part of each update and uplink, and blocks of 16 real values** | 25 to 60 s for a reference workload. The old model's 12 scheduler tests passed with their limits |

A lost aggregator is a third one, with only the slices that the two would inherit. Byte constants in the fold or the leader do not scale, so
they count in blocks. The bottleneck was read from the fold's time breakdown, which blamed the ingress for the connection limit; it is now
the cause whose removal gains most, at the price of one simulation for each. separate-machines.md has the errors.

## Costs and packet loss

**Problem.** `plan` was 20 to 37% too low on four of the rows measured on separate machines, and the scheduler had been tuned on it.

| Added | Value | From |
|---|---|---|
| Disk time for each operation | 100 µs | The spool peaked at 5,600 writes of 16 KiB a second on a disk of 160 MB/s |
| CPU time for a received byte, and for a block | 1.18 ns, 20 µs | Estimated from about 1.3 CPU-seconds per GB with 256 KiB blocks. It gives 2.4 with 16 KiB, where 2.55 were then measured |
| CPU time for a served wire byte | 0.7 ns | 0.44 of the 1.5 ns that encrypting for each reader took |
| CPU time for a handshake, a disk call, a disk byte and a decoded byte | 1 ms, 30 µs, 0.5 ns, 0.4 ns | Estimates, not measured |
| Loss on a link whose queue exceeds 2 ms | 7% of the blocks | Fitted |

A loss delays its connection by a round trip, and by 200 ms more if no later block follows. A congestion window was not tried. Ratios over the bound,
with the fold of 0.2.0 and seed 0:

| Workload | Measured | Before | Costs and 5% loss | **7%** | 15% |
|---|---|---|---|---|---|
| `regions` | 1.40 | 1.05 | 1.30 | 1.40 | 1.77 |
| `many-slow` | 1.29 | 1.03 | 1.21 | 1.29 | |
| `many-slow`, faults | 1.91 | 1.80 | | 1.98 | |
| `production-slow` replica, faults | 2.11 | 1.33 | 2.02 | 2.04 | |
| `production-fast` replica, faults | 1.54 | 1.61 | 1.76 | 1.81 | |

The costs were not run without loss. `production-slow` hardly follows the loss rate, so its change is probably the disk's operations. `production-fast`
got worse. Its measured disks moved 13 MB/s in each direction at once under a limit of 16, and with twice the rate the model gives 1.64.
The cost of a byte is too high for few sites: 150 x 700 MB took 1.13 CPU-seconds per GB in all.

More simulated aggregators and varying link rates are options. They are not the default, because each aggregator costs as much time again.

## Shortening long rounds

One simulation of `production-fast` took 179 CPU-seconds, and a whole answer needs up to 17. Its profile was flat, and much of it was work for each
site and tick: snapshots, leases, pings and heartbeats. Merging more blocks cannot remove that, and a shorter round does. `plan` therefore divides the
update, the disk space and the fault times by a factor, and multiplies the result. Round trips and the leader's timers then count that much more.

With the fold of 0.2.0, on an overloaded machine, a fifth of the length took 93 CPU-seconds instead of 179, and predicted 1.85 times the bound
instead of 1.72. The gain is below the factor because the number of simulated blocks stays at its limit of a million. The whole answer took 12.8 CPU-minutes.

## Answering for production within a minute

With per-site streams, one simulation of production took about 60 CPU-seconds, and an answer needs up to 16. The profile is still flat: BLAKE3 has 9%
and the event heap 8%. Rounds with faults and compression, one run each on a busy machine:

| Blocks for each aggregator | Length | `production-fast` | CPU | `production-slow` | CPU |
|---|---|---|---|---|---|
| Up to a million | A fifth | Stopped near its end | Over 60 s | Stopped near its end | Over 61 s |
| About 200,000 | A fifth | 1.78 | 51 s | 2.20 | 55 s |
| **About 100,000** | **A fifth** | 1.78 | 28 s | 2.39 | 36 s |
| About 125,000 | An eighth | 1.95 | 30 s | 2.11 | 38 s |

An eighth was no faster, and inflates the leader's timers further. Merging is not neutral either: it moved `production-slow` by 9%. Only rounds of
over 2 million blocks are merged that far, so the calibration below does not cover it.

The bottleneck's simulations now start with the round's if the workload loses a site or a node, and the prediction is printed before the remedies. These two
were not timed separately. On 8 cores the prediction takes 31 s for `production-fast` and 47 s for `production-slow`. With the remedies they take 89 and 86 s,
which misses the minute.

## Calibration for per-site streams

All four rows were fitted, so none tests the model. They were measured once or twice on separate machines. Predictions use seed 0.

| Workload | Measured | 7% loss, 10,000 IOPS | 3%, 10,000 | **3%, 100,000** | The same, twice the disk rate |
|---|---|---|---|---|---|
| `regions`, over its bound | 1.22 | 1.15 | 1.07 | 1.09 | |
| `consortium`, faults, over its bound | 2.65 | 3.51 | 2.91 | 2.68 | |
| `production-fast` replica, faults, period | 204 to 211 s | | 238 s | 228 s | 193 s |
| `production-slow` replica, faults, period | 221 s | Over 320 s | 340 s | 268 s | 235 s |

The model charges one operation for each block that it reads from the log, whereas the aggregator merges adjacent reads. The higher IOPS default stands in for that.
`production-slow` stays 21% too high. Its modelled disk is the limit and shares one rate between reads and writes. The measured disks of
`production-fast` had their rate in each direction, and with twice the rate both replicas are within 9%. The default remains a shared rate, the safer assumption for a plan.

## Samples of the sites, and coarse timers

With its remedies, `plan` missed the minute. Blocks could not be merged further, because the memory must keep one for each site. One run each, on a shared machine:

| Change | Gain | Price |
|---|---|---|
| Pings without messages, offers batched for 100 ms, half the fold's ticks, a quarter of the sites' connection checks | One round of `production-slow` takes 25 CPU-seconds, not 38. The four were not timed separately | It predicts 2.24 times the bound, not 2.37. A period of `many-slow` moved by 1% |
| Causes and remedies on a third of the sites, with a third of each aggregator's resources, scaled by the unchanged sample | With both changes, the whole answer takes 141 CPU-seconds, where another machine took 8 to 9 CPU-minutes | See below |

| Remedy, period in seconds | Sample | All sites |
|---|---|---|
| `production-slow`, 8 cores | 1,000 | 1,020 |
| `production-slow`, twice the uplinks | 1,214 | 1,215 |
| `production-slow`, twice the links and 8 cores | 1,231 | 1,039 |
| `production-fast`, 8 cores | 927 | 852 |

The cause of the third row's error was not found. A sample has only 6 dropouts. The round and the period themselves keep every site.

## Calibration for the wavelet tree

A decoded byte costs 0.3 ns instead of 0.4, in proportion to the AVX2 rates in codecs.md. Compression backs off where the CPU is the limit, so the
default `--thread-rate` was also fitted, from 850 to 950 MB/s. These are `production-rate`'s period and its CPU-seconds per GB:

| | Measured at 081db95 on a Zen 3, median | Before | Now |
|---|---|---|---|
| Weights | 210 s, 1.92 | 234 s, 2.14 | 221 s, 1.98 |
| Deltas | 238 s, 2.21 | 253 s, 2.42 | 238 s, 2.27 |

`regions` is 15% too low, at 1.05. A loss of 5% raised it only to 1.06, and `consortium` from 2.63 to 2.94, so the loss stays at 3%.

## Calibration for 0.7.0

The costs follow the profile in [float28.md](float28.md): `--thread-rate` is 1,250 MB/s instead of 700, a served byte costs 0.3 ns instead of 0.7, and a decoded one 0.6 instead of 0.3.
The CPU's rate includes about 6% for changes that the profile preceded. Blocks without time for decoding have Float28's ratio. The old costs predicted 117 s for a period that took 95 s.

| `production-rate --seed 9127` | Predicted | Measured |
|---|---|---|
| 192 MB | 84.8 s | 110.8 s on a contended host; 94.8 s before Float28 |
| With deltas | 93.0 s | 123.5 s on a contended host |
| With `--disk-limit 4915MB` | 85.4 s | |
| 1,875 MB with 48 GB of disk | 824 s | |

The error on an idle host is therefore unknown. The model has no limit on the sites' CPU and no CPU cost for a summary beyond its disk bytes, so it is probably too low, most of all for deltas.

The cause "aggregator memory" is now removed with 16 times the memory. A round at 3.8 times its bound gained under 4% from 4 times, so `plan` named the ingress.

## The cost of a summary

On an idle host, the costs above were 10% too low for segments of 16, and right for segments of 32. A written byte of a summary now costs 4 ns, for its encoding, decoding and rebase.
A narrow update saves half of a received byte's cost in proportion to its size, instead of 0.3. **All rows were fitted, so none tests the model.**

| `production-rate --update-size 192MB --seed 9127`, seconds | Measured, two or three runs | Before | 4 ns | 7 ns, and a `--thread-rate` of 1,450 MB/s | **4 ns, and half** |
|---|---|---|---|---|---|
| Weights | 93.7, 93.9 | 84.8 | 93.1 | 96.9 | 93.1 |
| Deltas, segments of 16 | 102.3, 105.7 | 93.0 | 104.5 | 110.1 | |
| Deltas, segments of 32 | 95.1, 97.4 | 94.0 | 97.8 | 102.4 | 97.8 |
| `mxfp8` | 56.1 to 59.9 | 64.2 | 69.1 | 68.1 | 61.6 |

A lower `--thread-rate` alone did not fit: 1,000 MB/s gave 87.4 s for weights, because compression backs off first, and 72.7 s for `mxfp8`.
The model now predicts 890 s at full length with 48 GB of disk, and 1,481 s for `production-slow --faults`.
