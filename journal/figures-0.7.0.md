# The runs behind the figures of 0.7.0

[Performance](../docs/performance.md) has the commands and the medians. This file has each run, in its order. The builds alternated, with the `release` profile.
Each section had its own virtual machine of 32 AMD EPYC cores with AVX2, which ran nothing else. Every result was verified, and no run is left out.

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
