# The runs behind the figures of 0.7.0

[Performance](../docs/performance.md) has the commands and the medians. This file has each run, in its order. The builds alternated, with the `release` profile.
Each section had its own virtual machine of 32 AMD EPYC cores with AVX2, which ran nothing else. Every finished round was verified, and no run of these comparisons is left out.

## Periods, and the workloads that must not get slower

At `6edacf1d`. Each column ran its workloads in turn. "Waited" is how long the virtual CPUs waited for the host during the whole column.

| Seconds | 0.6.0 | 0.7.0 | 0.6.0 | 0.7.0 | 0.6.0 | 0.7.0 |
|---|---|---|---|---|---|---|
| Waited | 135 | 9 | 25 | 310 | 1,274 | 10 |
| `production-rate`, weights | 133.4 | 90.0 | 122.9 | 87.1 | 148.4 | 90.7 |
| Deltas | 118.4 | 94.9 | 120.8 | 92.9 | 166.8 | 93.8 |
| `bf16` | | 62.7 | | 62.6 | | 63.7 |
| `mxfp8` | | 52.8 | | 55.8 | | 53.7 |
| `mxfp4` | | 49.2 | | 65.6 | | 49.5 |
| `many-small` | 15.0 | 10.5 | 14.2 | 15.2 | 19.5 | 10.8 |
| A quarter of `few-large` | 11.5 | 10.0 | 10.8 | 11.6 | 16.6 | 10.2 |
| A fifth of `regions`, the round | 12.8 | 13.0 | 12.7 | 12.8 | 16.7 | 12.8 |
| Its download | 13.5 | 12.9 | 12.9 | 10.5 | 11.3 | 12.9 |

**The medians' ratio of 0.67 for weights flatters 0.7.0,** because the host was busier during 0.6.0's runs. It is 0.73 against 0.6.0's best run here,
and 0.77 against [its 116.3 s on a quiet host](time-table.md). In the rounds under a 256 MB cap, no aggregator reported more than 148 MB.

| Target | Measured | |
|---|---|---|
| Weights in 13.5 minutes, and 0.65 of 0.6.0 | 14.6, and 0.67 | Missed |
| 1.05 CPU-seconds per GB, or half of 0.6.0's | 1.54, or 0.70 | Missed |
| Deltas in 15 minutes | 15.3 | Missed |
| [Full length](full-length.md) in 16 minutes | 13.1, in one run on tmpfs | Met |
| `bf16`, `mxfp8` and `mxfp4` in 8, 6 and 5 minutes | 10.2, 8.7 and 8.1 | Missed |
| Their wire bytes: 0.50, 0.27 and 0.14 | 0.50, 0.27 and 0.14 | Met |
| gloo's throughput | 0.55 of it | Missed |
| `many-small`, `few-large` and `regions` no slower than 0.6.0 | 0.72, 0.89 and 1.00 of its time | Met, the last two at reduced sizes |
| `production-slow` no slower | 0.92 of 0.6.0's time | Met, at a fifth of the replica's size |
| `consortium` within 2.2 times its bound | Over 3, unfinished | Missed |
| The bounds of `production-fast` and `many-slow` | | Not run |

## Rounds with a lost aggregator

At `6edacf1d`, a fifth of `production-slow`'s replica took 82.2, 73.7 and 77.1 s, alternating with 0.6.0's 83.5, 105.8 and 83.3 s. The virtual CPUs waited 274 s in 0.6.0's first run,
and under 60 s in the others. An earlier trial was stopped at a timeout of 70 s, which was too short.

One run of `consortium` at full size was stopped at its timeout of 380 s, against a bound of 108 s and `plan`'s 260 s. The sites had sent 97.5 GB for 81 GB of updates, where `plan` expects 130 GB.
Only the last progress line was kept, and 0.6.0 did not run, so **a slow round was not told from a stalled one.** 0.3.0's figure of 2.7 times the bound is from separate machines, not from emulated links.

## Other systems

At `bec95aa5`. The virtual CPUs waited under 1 s for the host in each run. These are the seconds of each start's three timed rounds, from `bench.peers.runner.measure_peer` with four servers.

| System | First start | Second | Third |
|---|---|---|---|
| 0.6.0 | 1.53, 1.50, 1.55 | 1.45, 1.54, 1.50 | 1.63, 1.50, 1.60 |
| gloo, after 0.6.0 | 0.91, 0.92, 0.94 | 0.85, 0.78, 0.80 | 0.90, 1.03, 0.97 |
| 0.7.0 | 1.52, 1.60, 1.60 | 1.56, 1.54, 1.45 | 1.49, 1.54, 1.54 |
| gloo, after 0.7.0 | 0.88, 1.02, 0.90 | 0.90, 0.84, 0.86 | 0.79, 0.77, 0.84 |
| PCCL | 1.27, 1.36, 1.28 | 1.23, 1.28, 1.35 | |
| Hivemind | 5.98, 6.24, 7.06 | | |
| Flower | 23.0, 21.3, 24.2 | | |
| FLARE | 26.5, 26.8, 28.4 | | |

The published row of gloo has the rounds after 0.7.0's. With all 18 rounds, [the ratio](peer-comparison.md) is 0.58 instead of 0.55.

The CPU-bound rounds ran between these, on the same machine:

| Workload | Build | Round, s | Aggregators' CPU-seconds | Sites' |
|---|---|---|---|---|
| 64 x 256 MB | 0.6.0 | 8.43, 8.22, 7.58 | 15.7, 15.7, 14.7 | 14.7, 14.3, 13.2 |
| | 0.7.0 | 6.30, 5.87, 5.55 | 11.1, 10.7, 9.8 | 21.0, 20.0, 18.3 |
| 1,800 x 16 MB | 0.6.0 | 19.5, 18.1, 19.0 | 37.3, 35.0, 36.5 | 40.7, 38.0, 39.7 |
| | 0.7.0 | 12.2, 13.5, 11.7 | 23.9, 25.0, 22.7 | 38.6, 41.1, 35.8 |

The 64 sites use 40% more CPU time than in 0.6.0, about what the aggregators save. It was not profiled.
