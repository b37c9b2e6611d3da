# Figures of releases 0.2.0 and 0.3.0, with their methods

Every measurement here predates 0.5.0, whose aggregators hash each upload and take [36% more CPU time](bugs/K16-colliding-checksums.md) for it. `plan`'s default
`--thread-rate` is scaled by that, and was not fitted again. The predictions beside measurements are those of the earlier `--thread-rate 950MB/s`.

## Reference workloads

[Benchmarking](../docs/benchmarking.md#reference-workloads) defines the workloads and the lower bounds.

### Measured on separate machines

At `48a18b3`, which precedes the [log's shares](log-shares.md), with default settings. A figure of three seeds is the median, with the worst in parentheses; rows with fewer seeds list each run.
All 27 results equal the sequential reference, and no aggregator reported more than 202 of its 256 MB. **One run dropped a healthy site** as silent,
under the replica's site timeout of 7.5 s; its cause is not known. The 0.2.0 figures are from other machines of the same kind, not from alternating runs.

**Periods**, with faults and compression, and without training. Production takes 4 times as long as its replica. The bound assumes no compression.

| Workload | Period | In production | Target | 0.2.0 | `plan` |
|---|---|---|---|---|---|
| `production-fast`, weights | 209 s (211) | 14.0 minutes (14.0) | 12.5, missed | 14.1 | 217 s |
| `production-fast`, deltas | 226 s (227) | 15.1 minutes (15.1) | 14.4, missed | | |
| `production-slow`, weights | 236 s (242) | 15.7 minutes (16.1) | 15, missed | 21.5 | 258 s |
| `production-slow`, deltas | 251 s (251) | 16.7 minutes (16.8) | 17.25, met | | |
| `many-slow`, weights | 496 s (513) | 1.55 (1.60) times its bound | 1.5, missed | | 426 s |
| `many-slow`, deltas | 481 and 513 s | 1.50 and 1.60 times its bound | 1.5, missed | | |

With `--max-staleness 2`, the equivalent of 18 minutes of training and one site at 1 Gbit/s, one period of `production-slow` with deltas took 18.0 minutes.
Its round committed after 13.8 of them, and accepted that site.

**Rounds**, with weights and `--no-compression`. Sent and written bytes are for each accepted byte. **Every target here is missed.**

| Workload | Over its bound | Target | 0.2.0 | Sent | Written | `plan` |
|---|---|---|---|---|---|---|
| `many-slow` | 1.18, 1.33 | 1.10 | 1.29 | 1.02 | 0.25 | 1.19 |
| `many-slow`, faults | 1.83, 1.95 | 1.8 | 1.91 | 1.17 | 0.28 | 1.75 |
| `production-fast` replica, faults | 1.50, 1.58 | 1.30 | 1.54 | 1.18 | 0.12 | 1.60 |
| The same with 8% dropouts | 2.03 | 2.0 | 2.12 | 1.54 | 0.16 | 2.32 |
| `production-slow` replica, faults | 1.33, 1.52 | 1.20 | 2.11 | 1.09 | 1.13 | 1.38 |
| `regions`, first round | 1.23, 1.24 | 1.15 | 1.40 | 1.00 | 1.07 | 1.05 |
| `regions`, second round | 1.19, 1.22 | 1.15 | | 1.00 | 1.07 | |
| `regions`, download | 1.08, 1.10, 1.15, 1.16 | 1.10 | 1.40 | | | |
| `consortium`, faults | 2.65, 2.80 | 2.2 | | 1.60 | 0.59 | 2.63 |

`regions` and `consortium` ran at `8add014`. On a fast disk, `production-slow` and `regions` write all their input, where 0.2.0 wrote 0.33 and 0.12 of it.
[`--spool-limit`](../docs/scheduling.md#what-the-disk-keeps) bounds that.

In a period of `production-fast`, the ingress is nearly idle for about 40 s until the first groups have downloaded and offered. It is about 90% full from then
until the last 35 s, in which late dropouts' segments resend and the disk reads summaries at its limit. `consortium` resends what its disk could not keep, at its slowest site's rate.

Each aggregator had a virtual machine of 4 cores, with its link and disk limited from outside to the workload's rates. That disk limit counts reads and writes
separately. The sites shared 7 to 18 machines at the workload's round trips, and the coordinators one. The network was a tunnel with CUBIC, an MTU of 60,000
and short queues, which took up to half of the cores. Its speed and the processors vary. No cgroup enforced the cap, and each round was its cluster's first of that size.

### What plan gets wrong

The last columns are from `shardfold plan --workload NAME [--faults] [--replica]`, with `--no-compression --round-only` for rounds. Its defaults were fitted to earlier runs of both
replicas' periods, `production-rate`, `regions` and `consortium`, so only the other rows test it. Each prediction is within 15% of its row's runs' median.

- **The replicas' periods** are 4 and 9% too high. The measured disks had their rate for reads and again for writes, and `plan`'s have it for both together.
- **`many-slow`'s period** is 14% too low. `plan` runs the log's shares, which the measured build lacked.
- **Downloads** have no packet loss in `plan`.
- **Full production is not calibrated.** For `production-slow`, `plan` predicts a period of 28.4 minutes on 4 cores, 22.0 on 6 and 18.5 on 8.
  For `production-fast`, 0.3.0 predicted 18.2 minutes on 4 cores and 14.2 on 8.

### 1,000 nodes

One period at `8add014`, with compression: 3 coordinators, 128 aggregators of 256 MB on 64 machines, and 869 site processes on 63 more. The aggregators limited their own rates to
781 Mbit/s. Each site downloaded and uploaded 2 GB at 200 to 600 Mbit/s and 20 to 240 ms. Sites were ready over 15 s, 1% dropped out,
4% restarted, the leader was killed and one aggregator was lost.

The round committed all 860 healthy sites' updates (1.7 TB), equal to the sequential reference. The period took 315 s, which is 1.92 times its bound, with 1.09 bytes sent for
each accepted one and a peak memory of 181 MB.

## One machine

### Production's byte rates

```sh
python bench/workloads.py OLD_BINARY NEW_BINARY --rows production-rate production-rate-caches production-rate-deltas
```

[`production-rate`](../docs/benchmarking.md#reference-workloads) at a fifth of its length: 1,800 sites x 384 MB with their faults, and 2 aggregators of 8 GB on 8 cores together.
CPU time is the aggregators', for each accepted GB. Sent and written bytes are for each accepted byte. Every result equals the sequential reference.

| Values | Build | Period | In production | CPU-seconds per GB | Sent | Written |
|---|---|---|---|---|---|---|
| Weights | 0.2.0 | 308 s (312) | 25.0 minutes (25.4) | 3.24 (3.24) | 1.33 | 0.15 |
| Weights | `2e6eece` | 206 s (210) | 16.8 minutes (17.1) | 1.74 (1.77) | 1.13 | 0.10 |
| Weights, 3 nginx caches | `2e6eece` | 220 s (225) | 17.9 minutes (18.3) | 1.47 (1.52) | 1.13 | 0.10 |
| Deltas | 0.2.0 | 321 s (331) | 26.1 minutes (27.0) | 3.42 (3.42) | 1.39 | 0.15 |
| Deltas | `ce99ccc` | 238 s (259) | 19.4 minutes (21.1) | 2.21 (2.26) | 1.29 | 0.12 |

Each figure is the median of three seeds, with the worst in parentheses. The builds ran alternately on an idle virtual machine of 32 AMD EPYC cores (Zen 3).

- **The target of 13.5 minutes is missed by 24%**, and the CPU time is 54% of 0.2.0's, against a target of 50%. The lower bound is 10.0 minutes.
- **The aggregators' CPU is the main limit.** Their CPU time over 8 cores is 12.1 minutes by itself. The ingress is also idle for the first 30 s, and late dropouts take the last 25 s.
- **With caches, the target of 12 minutes is missed by 49%**, and the period is longer than without them. The caches take 4 of the sites' 24 cores, but the cause was not isolated.
- The deltas' build precedes the [larger batches](batches.md).
- **What flatters it:** loopback has no round trips, no packet loss and large packets. No machine is lost, sites read no files, the disk's rate is not capped, and no cgroup limits the page cache.

**At full length**, with 1.7 TB accepted by each aggregator, one period at `363194d` was exact and took **43.8 minutes**, with a peak memory of 2.3 GB. Its disks had 25 GB,
a tenth of production's. That leaves no space for summaries, so each dropout stopped the round and repeated whole passes, at 1.53 bytes sent for each accepted one.
Other benchmarks shared the sites' cores.

### CPU-bound rounds

```sh
taskset -c CORES shardfold bench --sites N --update-size SIZE --aggregators 2
```

Sites and nodes share the cores. Each figure is the median of three alternating runs, with the range. **The target, no slower than 0.1.0, is missed.**

| Workload | 0.1.0 | `2e6eece` | Slower by | Aggregator CPU-seconds per GB, 0.1.0 | `2e6eece` |
|---|---|---|---|---|---|
| 1,800 x 24 MB, 8 cores | 11.0 s (11.0 to 11.9) | 13.9 s (11.3 to 14.0) | 26% | 1.01 | 1.20 |
| 150 x 700 MB, 4 cores | 34.6 s (32.2 to 34.8) | 39.3 s (37.7 to 41.9) | 14% | 0.65 | 0.71 |

The machine was an idle Zen 3. The sites' hashing before their offers is not timed, and costs more than in 0.1.0. On another machine, 0.2.0 took 2.3 and 1.35 times as long as 0.1.0.

Each further upload thread raises the cost of a byte, so a lower `thread_count` saves CPU time where the link allows it. `bench/aggregator_cpu.py` measures that.

A sum reaches its replica during the fold, so the time after the last byte does not grow with the slice size. With a memory
limit below 128 MB, or a replica that cannot keep up, it includes copying the rest of the slice.

## Method

**From here on, the figures are those of release 0.2.0**, measured at `54fce20` unless noted. [The journal](figures-0.2.0.md) has that release's other figures.
Each has TLS, checksums and two synced copies on, and the 256 MB cap. It is a median of three alternating runs, with the range in parentheses. GB is 10^9 bytes.

```sh
bench/run [--suites units cpu variants scaling latency peers] [--baseline OLD_BINARY]
```

This installs the other systems, takes about 20 minutes, and writes `results.json` and `performance.png` to `target/bench`.
It needs Linux with user namespaces, 14 cores, 64 GB of memory and 15 GB of disk. A section with a command of its own was measured with that.

The machine is virtual and otherwise idle, on a shared host. It has 32 AMD EPYC cores (Zen 3, AVX2) and one ext4 disk for all
nodes, which writes 1.6 GB/s, 1 MiB at a time. Traffic is loopback TCP with BBR, whose packets are larger than a real link's. Absolute rates on
such machines vary by a factor of 2, so compare figures within one table.

## Other systems

32 sites each send 128 MiB of float32 from memory, and the clock stops when every site has the mean in memory. Sites and servers share 14
cores. shardfold runs through its Python client with default settings, and hashes on the clock. Each system first runs an unreported round.

| System | TLS | Durable | GB/s of updates | Rounds | Server memory |
|---|---|---|---|---|---|
| PyTorch 2.16 gloo, 8 servers | no | no | 6.35 (5.92 to 6.59) | 6 | 3.2 GB |
| PyTorch 2.16 gloo, 4 servers | no | no | 4.67 (4.11 to 4.90) | 6 | 2.5 GB |
| PCCL 1.0 all-reduce | no | no | 3.32 (3.07 to 3.58) | 6 | 11 GB |
| **shardfold**, 4 aggregators | yes | yes | 3.26 (2.32 to 3.47) | 6 | 0.52 GB |
| **shardfold**, 7 aggregators | yes | yes | 3.25 (2.70 to 3.74) | 6 | 0.65 GB |
| **shardfold**, 2 aggregators | yes | yes | 3.16 (3.01 to 3.32) | 6 | 0.36 GB |
| PyTorch 2.16 gloo, 2 servers | no | no | 3.03 (2.79 to 3.27) | 6 | 1.3 GB |
| Hivemind 1.1.12 all-reduce | yes | no | 0.86 (0.81 to 0.92) | 3 | 41 GB |
| NVIDIA FLARE 2.9 simulator | no | no | 0.20 (0.18 to 0.22) | 3 | 8.9 GB |
| Flower 1.42 gRPC server | no | no | 0.20 (0.18 to 0.22) | 3 | 21 GB |

- shardfold is at `081db95`. Six rounds are two alternating starts of three, beside benchmarks on other cores. `bench/run --suites peers --peers NAME...` selects systems.
- The last three rows ran earlier, on other machines of the same size. An all-reduce has no server, so its memory is that of all sites.
- FLARE takes about 2 s even for a small round. Hivemind failed in one earlier start.
- BLAKE3 at the sites and encryption take a third of shardfold's CPU time, which is [about its gap to gloo](peer-comparison.md).

## Bytes per CPU-second

### Roofline

```sh
cargo run --release --package shardfold-roofline -- sink untuned|tuned|kernel --total-gb 4
cargo run --release --package shardfold-roofline -- unit-costs DIRECTORY
```

The sinks take 64 connections on one pinned core and discard the bytes. The untuned one is a blocking rustls stream with 256 KiB reads. The
tuned one requests 2 MiB from each connection in turn, and decrypts in its read buffer with shardfold's cipher.

| Receiver | GB per CPU-second |
|---|---|
| The kernel alone: the tuned sink without decryption | 4.92 (4.68 to 4.94) |
| Tuned sink | 2.84 (2.61 to 2.89) |
| Roofline, computed: that, plus the checksum and the addition at 48 GB/s each | 2.54 |
| Untuned sink | 1.49 (1.44 to 1.50) |

The roofline leaves out what else an aggregator does. It stores and copies sums, sends credit every few blocks, and holds each block until
the lower sites' blocks have arrived, by when it has left the core's cache.

### Compression

```sh
shardfold bench --sites 64 --update-size 128MB --aggregators 2 --values weights --aggregator-cores LIST --site-cores LIST
```

| Round time of 0.2.0, in seconds | Default | `--no-compression` |
|---|---|---|
| Aggregators on 2 cores | 2.71 (2.44 to 2.79) | 2.66 (2.63 to 2.72) |
| Sites on 2 cores | 3.10 (3.06 to 3.22) | 3.11 (2.94 to 3.17) |

In both cases nearly all blocks are sent raw. With `--uplink 60MB/s` and the aggregators on 4 cores, they accept 3.26 GB/s (3.24 to 3.39).
Compression then backs off in part: the wire carries 0.93 of the payload, where encoding every block gives 0.84.

In 0.3.0, a rate limit that is not reached costs nothing measurable. With `--uplink 200MB/s` and the sites on 2 cores of a faster machine, these rounds take
2.21 s (2.06 to 2.34), and 2.22 s (2.02 to 2.28) with `--no-compression`, in five alternating runs.
