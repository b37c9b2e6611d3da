# The fixed costs of 1,800 sites on 128 aggregators

**Problem.** With tiny updates, a fault-free round took over 20 s on 32 cores and resent up to 22%. The goal was 15 s and 3%. 230,400 pairs in 15 s on 32 cores
leave 2.1 ms of CPU time for each, at both ends together.

**Method.** `local start --sites 1-1800 --aggregators 128 --thread-count 1` with a model of 4 MiB on tmpfs, then two rounds of `bench --sites 1800 --site-profiles DIR/sites`.
Loopback, an idle machine with 32 EPYC cores, and three alternating runs, so six rounds in each row. All sites were accepted and all results verified. Real sites and aggregators do not share cores.

| Cumulative changes | Round, s | Sent for each accepted byte | CPU of aggregators and sites, s | Connections, thousands | Peak sockets, thousands |
|---|---|---|---|---|---|
| None (0e5f657f) | 24.0 (20.7 to 26.4) | 1.00 to 1.22 | 644 to 810 | 271 to 298 | 466 |
| The four small changes below | 20.2 (19.0 to 23.7) | 1.00 to 1.21 | 588 to 726 | 260 to 275 | 466 |
| **Admission in ID order** | **18.0 (17.4 to 19.4)** | **1.00** | 539 to 596 | 247 to 256 | 279 to 312 |

The resends meet the goal, and the time misses it. Without any change, two of three runs also took over 100 aggregators to be down, and none did afterwards.

The small changes were not timed singly. The shares are from profiles of 1,800 sites on 16 aggregators:

- Each ClientHello had a P-384 key share that no node selects. Generating the shares besides the hybrid one took up to 8% of the sites' CPU time.
- An aggregator closed an accepted site's connection before the site knew, and the site dialed again after 4 ms.
- Each heartbeat built, hashed and sent all targets. An unchanged view is now an empty reply, and the interval of plans counts sites as well as slices.
- `bench` read all sites' counters every 5 ms: 3%.

**Admission.** When all sites dial at once, the lowest IDs connect no sooner than the highest, so every connection costs pings and memory for the whole round.
The leader now admits 256 sites beyond those that the median owner has connected. Offers that are spread out are not paced.
**The price** is about four round trips for each step, which was not measured on real paths. `plan --workload many-slow --update-size 20MB` predicts a round of 30.0 s instead of 27.3, and a period of
34.7 s instead of 35.3. For `production-fast` it predicts 726 s instead of 743, and the same period.

**Wrong guess.** That pings dominate. A fixed range of 240 sites, by a memory limit of 80 MB, saved only about a fifth of the CPU time on a busy machine. The profile is flat: handshakes take about
a quarter, and the kernel as much.

## A second pass

Admission bounded the handshakes in progress, but not the open connections. With 32 aggregators, the median site sent its first byte after 7 s and was accepted after 18 of 19, because
handshakes took the cores from the fold. Each pair exchanged about 45 segments.

The same method, at a later time:

| | Round, s | CPU of aggregators and sites, s | TCP segments, millions | Median acceptance, s |
|---|---|---|---|---|
| Before (a7766637) | 19.2 (17.7 to 20.2) | 540 to 617 | 10.2 to 11.9 | 14.2 to 19.0 |
| The four changes below (f9b0d5e6) | **17.0 (16.1 to 18.8)** | 482 to 547 | 6.1 to 7.0 | 10.3 to 11.7 |

Nothing was resent in either. **The goal of 15 s is still missed.** The cores are 93% busy, so it needs a further 12% less CPU time.

The single changes were compared only with 32 aggregators on a busy machine, one run each, where CPU time varies by a quarter. The segments are the better evidence.

| Change | Evidence |
|---|---|
| While most aggregators lack CPU time, only the next 384 unaccepted sites are admitted | 3.1 to 2.5 million segments. A limit of 256 gave 2.3, but does not always hold two checkpoints |
| Blocks below 16 KiB share a write | 2.5 to 1.8 million segments |
| A proof's digests are byte strings, not 32 integers each | They took 4.6% of the sites' profile, and 0.7% of the whole one to decode |
| `bench` polls its sites less often. The earlier fix counted the sites of one process, and so did nothing | 4.9% of the sites' profile. This is no gain of the product |

The limit follows each aggregator's latest report, and ends after 5 s without an admission, so slow sites wait at most that long for it. Its effect on the reference workloads was not measured.

**Rejected.** A cache of verified certificates would save 3 to 4% here, but only because many synthetic sites share a process: a real site meets each aggregator once in a round.

**Untried.** Handshakes are 47% of the sites' time, and TLS resumption helps only a process that submits in several rounds. `malloc` takes about 9%, partly inside the cryptography library.
Idle connections could be pinged less often, but sites count pings to find an unreachable aggregator.

## The leader

`control_load` on a machine with a load average of 60 to 200, one run each, so only the CPU time and the memory compare. The first two rows precede the changes above.

| Sites x aggregators | CPU s for an operator's change | For all offers | Cores while all poll | Memory, MB |
|---|---|---|---|---|
| 2,500 x 64 | 0.06 | 0.4 | 0.40 | 175 |
| 10,000 x 64 | 0.09 | 1.1 | 0.58 | 462 |
| 10,000 x 256 | 0.63 | 1.9 | 0.33 | 435 |

Memory follows the sites' connections, at under 40 kB each.

**An operator's change** cost the sites times the aggregators, because each aggregator read the whole configuration again: 0.7 MB with 10,000 sites.

| Option | Verdict |
|---|---|
| Store the sites as a part of their own | Not built. It changes what a restore reads, and `site add` would cost as much as before |
| Compress it | Not built. The hashes in the sites' invitations do not compress |
| **A delta from the aggregator's copy, by content-defined chunks** | Chosen. No stored byte changes. The result is checked against the part's CRC, and any failure reads the whole part |

On the idle machine, the leader's CPU time for one `settings set` fell from 320 to 56 ms at 10,000 x 256. That is the mean of 10 changes, less the idle load of 0.24 cores, in one run each.

**A review of an outage** searched every report for each missing site. It now merges the reports' ranges once. With scripted reports and 30% of the sites missing, a review takes 3 ms at 2,500 x 64, 6 to 10 ms at 10,000 x 64,
and 31 to 38 ms at 10,000 x 256 (busy machine, no LTO, and no figure from before). That is about the size of the reports, each of which lists 128 waits. At ten reviews a second it would fill the leader's lock
before 1,024 aggregators, so that size needs fewer reviews.

## 10,000 sites

Rounds of 4 MiB with `--memory-limit 128MB`, which bounds the sockets. Single runs on the idle machine.

| Sites x aggregators | Round, s | CPU for each pair, ms | Sent | Leader's CPU, s | Leader's memory, MB |
|---|---|---|---|---|---|
| 1,800 x 128, 256 MB, from above | 17 | 2.2 | 1.00 | 9 | 180 to 240 |
| 10,000 x 128 | 146 | 3.5 | 1.22 | 50 | 604 |
| 10,000 x 256, 1,024 slices | **Failed** | | | | |

The leader's CPU time follows the sites. The cost of a pair does not stay constant: 99% of the resends were masked lanes, so segments had run ahead of late sites, and there were 27% more connections than pairs.
The default values of `bench` are noise, which masks most lanes. An earlier run, before the second pass, took 151 s and logged 47 moves of slices, which did not recur.

**10,000 x 256.** After about a minute, `bench` exited because no coordinator answered as the leader, and aggregators had been marked down 237 times. The machine had 25,000 threads on 32 cores.
The coordinators were starved: [with cores of their own, the round commits](largest-fleet.md).

## A simulated round that seemed to regress

`plan --sites 128 --update-size 8MB --aggregators 4 --max-ingress 10MB/s --no-compression --uplink 100KB/s` rose from 1.14 to 1.18 times its bound at seed 0 since 0.6.0. That is the seed's noise: over seeds 0 to 39
the median is 1.19 with 0.6.0 and 1.17 at 7ae2cc3b. In both, nine seeds take 1.45 to 1.93. The one of them that was examined resent 10% over its slow uplinks, and the cause of that is open.

**Open.** For `--sites 32 --update-size 200MB --aggregators 2 --max-ingress 200MB/s --uplink 50MB/s --round-trip 300ms --spool-limit 0`, `plan` names the memory as the bottleneck at most seeds, and the ingress at others:
1 of 6 at 7ae2cc3b, 2 of 6 in a later build, and none after that. The round takes 60 to 63 s at all of them, and about 30 s with 4 GB, so the memory is right. The simulation with 16 times the blocks
apparently gains nothing at some seeds. `tests/test_plan.py` checks seed 0, so any change of the fold can fail it.

## The release against 0.6.0

The same method, on an idle machine with AVX-512. The builds alternated, and all results were verified.

| Build | Rounds of the three runs, s | Sent for each accepted byte |
|---|---|---|
| 0.6.0 | 22.0, 24.6; 21.3, 21.6; 18.4, 23.4 | 1.00 to 1.18 |
| 0.7.0 (6edacf1d) | 12.5, 14.6; 12.7, 14.3; 13.6, 12.7 | 1.00 |

That meets the goal on this machine. No change since f9b0d5e6 was aimed at these costs, and that build did not run here, so the step from 17.0 s is probably the processor's.
