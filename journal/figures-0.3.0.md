# Earlier figures of 0.3.0

[docs/performance.md](../docs/performance.md) has the methods, and the figures that replaced these.

## Production's byte rates

| Build, downloads | Seed | Period | In production | CPU-seconds per GB | Last download ends | Sent | Written | Peak memory |
|---|---|---|---|---|---|---|---|---|
| 0.2.0, direct | 0 | 306 s | 24.9 minutes | 3.21 | 261 s | 1.20 | 0.18 | 1.5 GB |
| `536f10d`, direct | 0 | 231 s | 18.8 minutes | 2.10 | 102 s | 1.14 | 0.12 | 3.4 GB |
| `38ebac5`, 3 nginx caches | 0 | 266 s | 21.6 minutes | 1.63 | 88 s | 1.14 | 0.12 | 3.3 GB |

Each row is one run. The first two ran in turn on one virtual machine of 32 AMD EPYC cores, and the third on another. They precede small gains in the
[addition](upload-cpu.md) and [at the sites](site-cpu.md), and `bench` now staggers downloads from caches. Only shorter workloads have timed those changes.
The only other finished run of 0.3.0 with direct downloads took 26.4 minutes, [on an overloaded host](upload-cpu.md#production-rate-on-an-overloaded-host).

- **The target of 13.5 minutes is missed by 39%** with seed 0, and the CPU time is 65% of 0.2.0's, against a target of 50%. The lower bound is 10.0 minutes.
- **The aggregators' CPU is the main limit** of that run. From 30 s until the last 20 s, 6.1 to 7.5 of their 8 cores are busy. Their CPU time over 8 cores is 14.6 minutes by itself.
  In a 4 s profile after the download, the kernel takes 21% of those cores, libc (mostly copies and allocation) 18%, summaries and rebasing 15%, decryption 9% and the addition 6%. They are idle for 11%.
- **With caches, the target of 12 minutes is missed by 80%.** They serve 99% of the download's wire bytes. The download saturates the sites' 20 shared cores
  for about 90 s, while the aggregators are mostly idle. The upload then takes about 170 s by itself.
- **What flatters it:** loopback has no round trips, no packet loss and large packets. No machine is lost, sites read no files, the disk's rate is not capped, and no cgroup limits the page cache.

Deltas and the full length, 1.7 TB into each aggregator, have not been measured.

## CPU-bound rounds

| Workload | 0.1.0 | 0.3.0 | Slower by | Aggregator CPU-seconds, 0.1.0 | 0.3.0 |
|---|---|---|---|---|---|
| 1,800 x 24 MB, 8 cores | 11.8 s (11.0 to 12.5) | 12.9 s (11.5 to 13.2) | 9% | 47 | 49 |
| 150 x 700 MB, 4 cores | 35.0 s (32.9 to 38.7) | 45.8 s (45.5 to 53.3) | 31% | 71 | 86 |
| 150 x 300 MB, 4 cores | 15.3 s (14.4 to 16.5) | 18.5 s (16.1 to 19.4) | 21% | | |

The last row is at `523f91a`, alone on the machine. The others are from a development build shortly before it, beside benchmarks on other cores.
No single cause is left in [the profile](upload-cpu.md#result). On another machine, 0.2.0 took 2.3 and 1.35 times as long as 0.1.0 in the first two rows.
