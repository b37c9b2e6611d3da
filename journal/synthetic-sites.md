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

The price is that sites read from cache. `bench` therefore says nothing about reading real files, which needs its own timing.

## Other choices

- **Sites always run in child processes.** One path serves the descriptor limit and pinning, and the process that holds the
  clock is not delayed by the sites' tasks.
- **Uplinks, weights and ready times are shuffled quantiles, not independent draws.** Every seed then has the same slowest
  site and nearly the same lower bound, so seeds differ in order only.
- **A dropout hangs with its connections open.** That is what a power cut looks like, and it is slower to detect than a closed connection.
- **Shares on separate machines meet in a round that each declines.** It needs no channel besides the cluster and no synchronized clocks.
- **An exited node fails the benchmark.** Recovery would otherwise hide an aggregator that the kernel killed at its memory limit.
