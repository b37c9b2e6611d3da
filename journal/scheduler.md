# The scheduler and the spool

## Problem

Every site that sends at the time of a dropout may have to resend, so few should send at once. Too few leave the ingress
idle. Neither the ingress capacity nor the uplinks are configured.

## Method

`shardfold plan` runs the production engine on modelled links, and the whole suite of `bench/scheduling.py` takes 6 s
there. Every step below was tried on the model, and the result then measured with real processes. Figures are round time
over the lower bound, median of 5 seeds, without a spool / with the default.

| Step (model) | Uniform | Late offers | Stalls | 1% dropouts | Round trips |
|---|---|---|---|---|---|
| 1. Start with all sites, lower the limit while throughput holds | 1.17 / 1.08 | 1.57 / 1.52 | 1.54 / 1.29 | 1.63 / 1.16 | 1.32 / 1.04 |
| 2. Count bytes, start from 64 sites, prefetch beside running passes | 1.02 / 1.02 | 1.51 / 1.08 | 1.05 / 1.04 | 1.58 / 1.06 | 1.02 / 1.02 |

Step 2 also corrected the model, which had been copying discarded speculative sums, and raised the suspect threshold from a
tenth to a quarter of the timeout. Its parts were not timed separately.

## What failed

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
  1.11, so it was not kept. The problem is open.
- **Tasks for every pass of a round.** With 10,000 sites and 128 slices on an aggregator, each report walked 40,000 tasks. Tasks
  now exist only within two connection limits of the first needed site. That alone did not make 10,000 x 1,024 finish on one machine.

## The three policies, measured

The default was within 4% of the better fixed policy on all workloads with a fast disk (the largest gap: 1.06 against 1.02 with spread
round trips), and better than both on stalls (1.11 / 1.06 / 1.09) and with a disk at 60% of the ingress (late offers: 1.50 / 1.31 / 2.75).

## Policies on slow disks

Model, ingress 25 MB/s, 2 seeds; stream only / default / spool everything. docs/scheduling.md has the measured comparison.

| Disk | Uniform | Late offers | 1% dropouts |
|---|---|---|---|
| 10 MB/s | 1.02 / 1.02 / 2.64 | 1.51 / 1.51 / 5.32 | 1.53 / 1.55 / 4.96 |
| 20 MB/s | 1.02 / 1.02 / 1.51 | 1.51 / 1.25 / 2.76 | 1.53 / 1.37 / 2.43 |
| 35 MB/s | 1.02 / 1.02 / 1.02 | 1.51 / 1.24 / 1.70 | 1.53 / 1.26 / 1.45 |
| 60 MB/s | 1.02 / 1.02 / 1.02 | 1.51 / 1.13 / 1.13 | 1.53 / 1.15 / 1.16 |

## Unreliable sites

Refusing a site after repeated drops would punish one that has recovered. It gets a barrier group instead: later passes
request nothing until its bytes are in, and the spool takes it first. That costs time when there is no spool, but no resend.
