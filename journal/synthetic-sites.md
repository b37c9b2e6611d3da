# Synthetic sites

## Problem

A production share is 1,800 updates of 938 MB. The benchmark cannot store them, and it reads each three times: to checksum
the offer, to send it, and to compute the reference. Any range must be readable again, in any order, because aggregators
request ranges and request them again after a failure.

## Options

| Option | Outcome |
|---|---|
| Files | 1.7 TB for each aggregator. Not tried |
| One buffer for all sites, scaled by site | A block sent for the wrong round, or two swapped sites, could go unnoticed. Not tried |
| A counter-based generator for each element | Independent values, but a hash and a conversion for each 4 bytes compete with TLS for the sites' cores. Not measured |
| Windows into one table | One hash and one copy from L2 cache for each 16 KiB. Chosen |

With windows, 64 updates of 2 GB were generated, validated and checksummed in 0.75 s and verified in 1.1 s on 32 shared
cores, against 14.3 s for the round ([baseline.md](baseline.md)). The table has 65,536 float32 offsets, so two given windows
are equal with that reciprocal probability, and a misdirected block of several windows practically never is.

The price is that sites read from cache. Reading real files needs `--update-files`, which [client-file-io.md](client-file-io.md#prefetching-a-cold-file) uses.

## Other choices

- **Sites always run in child processes.** One path serves the descriptor limit and pinning, and the process that holds the
  clock is not delayed by the sites' tasks.
- **Uplinks, weights and ready times are shuffled quantiles, not independent draws.** Every seed then has the same slowest
  site and nearly the same lower bound, so seeds differ in order only.
- **A dropout hangs with its connections open.** That is what a power cut looks like, and it is slower to detect than a closed connection.
- **Shares on separate machines meet in a round that each declines.** It needs no channel besides the cluster and no synchronized clocks.
- **An exited node fails the benchmark.** Recovery would otherwise hide an aggregator that the kernel killed at its memory limit.

## Values that resemble training updates

Independent values over 21 binades test exactness well, and are the worst case for rebasing and for compression. Both gain from what real
updates have: common weights, changes that correlate between sites, and trailing zero bits in deltas.

A value is now a sum of up to three windows into one table of normal values: the weights (the same for all), the round's common change and
the site's own. A delta is computed as (weights + change) - weights in float32, which gives it the zero bits. Two details mattered on paper
and were not measured without: the table's mean is subtracted, because 1,800 sites would add it up like a correlation, and plain noise
uses two windows, because overlapping windows of one table are literal repeats for a dictionary coder.

## Delay and faults without hooks in the client

`--round-trip` was a sleep before each reply to a credit, so handshakes, control calls, downloads and TCP's windows never saw it.

| Option | Outcome |
|---|---|
| netem | The test kernel lacks it |
| A TCP proxy that delays bytes | Ends TCP at the proxy, so windows still see no delay. Not tried |
| One TUN device in a router's namespace, with rules by source address | Sites would have to bind addresses, and nodes to leave loopback. Not tried |
| **A namespace for each process of sites, joined to the cluster's by two TUN devices** | With `route_localnet`, the cluster keeps its loopback addresses, and neither nodes nor the client change |

The price is that the sites of a process share a round trip, so a spread has 7 values. The devices take segmentation offload, which passes
up to 64 KiB in a system call while TCP still counts segments of 1,448 bytes. With loss it is off, so that a loss hits one segment.

A stall or a dropout was a flag in `SubmitOptions` that four places checked. Such a site now runs on a single-threaded runtime of its own,
and its update's read blocks that thread, which silences payload, pongs and heartbeats at once, as a stopped process does.

## The sites' own cost

In `production-rate`, 1,800 sites share 24 cores, so they could be what limits it. Values are now generated in place with AVX2, and a process's sites
stop writing their common copy of the result once it is whole. The two changes were not timed singly.

A period of 450 sites x 64 MB on 6 cores cost the sites 3.82, 2.84 and 3.16 CPU-seconds per GB with 0.2.0, and alternately 2.45, 2.39 and 2.76 with
the changes. The machine was busy, and the compressed fraction varied. Generation is now 6% of their time and copies 2%. Nearly all the rest is the real client
and the kernel, with BLAKE3 at 16%.

The whole workload cost the sites 4.1 CPU-seconds per GB on another machine, which kept 11 of 24 cores busy in a period of 262 s. They would be
saturated at about 120 s, and earlier during the download. `bench` therefore reports their CPU time, and `--untimed-checksum` takes the hashing out of the period.
