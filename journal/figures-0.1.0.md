# Figures of 0.1.0

These were measured on 0.1.0 and not repeated. The wire format, the update digest, the fold and the download have changed since.

## One site's speed

GB/s for one site on 4 cores with a 2 GB update, as the median of three runs with the lowest in parentheses. They are
whole commands, start-up included, over loopback on an otherwise idle virtual machine with 32 AMD EPYC (Zen 3) cores and an ext4 disk.

| Update | Offer | Upload | Fetch to a file | `dd` direct write | Upload to a real cluster | Fetch from it | `verify` |
|---|---|---|---|---|---|---|---|
| F32 | 21.8 (19.3) | 4.5 (4.2) | 2.9 (2.7) | 1.5 (1.5) | 2.8 (2.5) | 1.8 (1.8) | 6.5 (5.8) |
| F32, not in the page cache | 3.8 (3.7) | 3.8 (3.4) | 3.1 (3.0) | 1.5 (1.4) | 2.7 (2.4) | 1.8 (1.8) | 6.0 (5.7) |
| BF16 | 16.8 (16.6) | 3.7 (3.4) | 2.9 (2.8) | 1.5 (1.3) | 1.9 (1.7) | 1.8 (1.8) | 4.6 (4.2) |
| F16 | 12.3 (11.4) | 4.1 (3.3) | 3.2 (3.0) | 1.4 (1.4) | 1.8 (1.7) | 1.8 (1.8) | 3.9 (3.8) |
| 100,000 tensors, F32 and BF16 | 8.3 (7.8) | 4.5 (4.0) | 1.2 (1.2) | 1.7 (1.4) | 1.9 (1.8) | 1.1 (1.0) | 3.7 (3.5) |
| 16 shards, BF16 | 14.8 (14.1) | 3.7 (3.2) | 3.2 (2.9) | 1.6 (1.6) | 1.9 (1.8) | 1.8 (1.8) | 4.2 (3.9) |

Offer is the time to the first payload byte, and upload the time from there to the last. 25 Gbit/s is 3.1 GB/s. The last three
columns come from the first command, whose cluster also stores a lone site's update twice. The others come from the second,
whose aggregators only check the bytes. `status` takes 9 ms, and a local cluster starts in 0.1 s, or 0.4 s with 100,000 tensors.

```sh
cargo build --release -p shardfold -p shardfold-client --bins --examples
python bench/client_speed.py --cluster-cores 8-23
python bench/client_speed.py --cluster-cores 8-23 --mock-aggregators 4
```

Against 1,024 mock aggregators, `submit` of 1.5 GB peaks at 40 MB of resident memory, or 46 MB with `--max-rate 300MB/s`
(the largest of three runs).

## The Python client

One site, 1 GB of F32, a local cluster with its files on tmpfs, on an otherwise idle virtual machine with 32 AMD EPYC (Zen 3) cores.
Each figure is a time over the binary's for a file: 0.86 s for `submit`, until the commit, and 0.92 s for `fetch`. The command
below takes the medians of 5 alternating runs, and the table has their range over three repetitions.

| Form | Submit | Fetch |
|---|---|---|
| File | 0.85 to 0.90 | 0.96 to 1.03 |
| NumPy arrays | 0.52 to 0.53 | 0.60 to 0.63 |
| State dict | 0.50 to 0.54 | 0.56 to 0.61 new, 0.54 to 0.61 in place |
| Transposed tensors | 0.70 to 0.74 | 0.55 to 0.60 in place |

```sh
TMPDIR=/dev/shm python python/benchmarks/measure_speed.py target/release/shardfold --megabytes 1000
```

## Coordinator capacity

Three coordinators, four aggregators and all sites ran on loopback on one otherwise idle virtual machine with 32 AMD EPYC (Zen 3)
cores. The ranges are over three runs of
[`control_load`](../crates/coordinator/examples/control_load.rs), whose sites offer and poll and send no update.

| All sites at once | 1,800 sites | 10,000 sites |
|---|---|---|
| Connect and read | 0.5 to 0.6 s | 4.0 to 4.3 s |
| Linearizable read on open connections | 0.04 to 0.05 s | 0.19 to 0.21 s |
| Offer | 0.06 to 0.07 s, 8 to 21 log commits | 0.40 to 0.45 s, 103 to 191 log commits |
| Leader's resident memory | 59 to 66 MB | 198 to 208 MB |
| From killing the leader to the next write | 2.1 to 2.2 s | 2.3 to 5.4 s |
| From killing the leader until every site is served again | 3.0 to 3.1 s | 5.3 to 5.7 s |

Without sites, `shardfold site add` started at the moment of the fault returned after 1.5 to 2.2 s when the leader was killed, and
after 2.1 to 2.2 s when it was paused (ten runs each, on a loaded machine). A slow disk adds several times its commit time.

## Long runs of the fault harness

The four commands are in [docs/fault-harness.md](../docs/fault-harness.md).
At commit `218099d`, built without LTO, these runs have no violation, and neither has their repetition with each seed raised by
1,000. With 15 clusters at once on 10 shared cores, each set of four takes 14 minutes. Both sets together:

| Run | Rounds, each with a machine fault | Leader pauses | Site faults | Checked downloads | Largest memory sample |
|---|---|---|---|---|---|
| Updates of 4 MB | 600 | 107 | 598 | 10,785 | 42 MB of 256 MB |
| Sums that are forwarded during the fold | 480 | 87 | 476 | 9,220 | 46 MB of 128 MB |
| The same, with connections that end within 4 MiB | 240 | 42 | 224 | 4,384 | 68 MB of 256 MB |
| Unequal aggregators, whose slices move | 160 | 43 | 153 | 6,547 | 51 MB of 256 MB |

1,426 rounds commit. The harness aborts 47 as the operator, and 7 have fewer than two offers at their timed cutoff. 38 of the
faults are crash failpoints that the node does not reach, which leaves only its restart. The second run's data was on a disk, and
the others' on tmpfs, which has no dirty pages.

## Other systems, upload only

32 sites send 128 MiB of float32 each. Sites and servers share 14 cores. The table is of version 0.1.0, whose clock stopped at the commit.

| System | Best setting found | TLS | Durable | GB/s | GB per server CPU-second | Server memory |
|---|---|---|---|---|---|---|
| PyTorch 2.16 gloo | 4 servers, 4 MiB chunks | no | no | 10.3 (9.6 to 10.5) | 1.94 | 2.6 GB |
| **shardfold** | 4 aggregators, no spool | yes | yes | 6.62 (6.48 to 6.82) | 1.16 | 0.40 GB |
| Hivemind 1.1.12 | All-reduce; all processes count as servers | yes | no | 0.76 (0.70 to 0.77) | 0.05 | 40 GB |
| Flower 1.42 | gRPC server, in-place FedAvg | no | no | 0.65 (0.15 to 0.71) | 0.41 | 16 GB |
| NVIDIA FLARE 2.9 | Simulator, PyTorch tensors, 8 MiB chunks | no | no | 0.31 (0.26 to 0.31) | 0.30 | 9.6 GB |

- Page faults are slow in a virtual machine. Each system therefore runs an unreported round first, with an allocator that keeps
  its memory. Flower's slowest round still had 1.2 million faults. Its fastest had 33, and shardfold's median is 9.3x that
  round. The three slow systems run their rounds consecutively.
- The others' clocks run from the release of connected sites until the mean is in memory. shardfold's also covers
  opening the round, the handshakes and the commit. Hivemind's also covers delivering the mean.
- shardfold's sites checksum, and Flower's serialize, before the clock starts. shardfold's synthetic sites copy their bytes
  from cache, while the others read memory, which favors shardfold.
- gloo's TLS transport is not compiled into PyTorch's wheel, so it was not run.

gloo's 10.3 GB/s leaves 1.36 CPU-seconds for each GB. Encryption, decryption, the
checksum and the stored sums add 0.36 to the same kernel copies, which allows 79% of its rate if it is bound by CPU.
The rest of the gap, from 79% to 64%, is not forced by the hardware.

## Scale

**These figures are of version 0.1.0, and cover the round without the download.**

Large rounds, all but the first on separate machines. Every figure is **measured**, in one run, unless it is marked as projected.
A section that names no commit was measured at `7376034` or earlier, before proportional shares and the current sender limit.

The separate machines are AMD EPYC virtual machines with 4 GiB of memory for each core. Their network is a tunnel with an MTU of
60,000 that runs on their own cores, and their speeds differ by a factor of 2 or more. Sites are the shares of
`shardfold bench`, which compared every committed result with the sequential
reference. Peak memory is the largest aggregator's own report; no cgroup enforced the limit.

| Test | Target | Result |
|---|---|---|
| A production share on 4 cores and 8 GB | 10 minutes | Met: 7.0 |
| 866 sites x 2 GB on 128 one-core aggregators | 1.25x the lower bound | **Missed**: 1.83x, and 1.28x and 1.31x on 600 Mbit/s links |
| The same with a lost aggregator and 1% dropouts | A verified commit, and no violated promise | Met, in 253 s |
| 100 sites x 20 GB on 128 one-core aggregators | 1.25x | **Missed**: 1.63x |
| 4 sites x 120 GB | A verified commit | Met |
| Replica of production, 2 Gbit/s sites | 20 minutes | Met: the equivalent of 17.3 |
| Replica of production, 10 Gbit/s sites | 20 minutes | Met: the equivalent of 16.7 |
| Power loss, partitions and pauses | No violation | Met |

### A production share

At `08e394d`, two aggregators with 4 threads and an 8 GB cgroup each shared 8 cores of a 32-core AMD EPYC with AVX-512, and each took
1,800 sites x 938 MB over loopback. The 3.38 TB round committed in **419 s** and verified, at 4.0 GB/s for each aggregator and 1.39 GB
for each CPU-second. The cgroup peak was 0.92 GB, and the commit came 37 ms after the last byte.

```sh
shardfold bench --sites 1800 --update-size 1876MB --aggregators 2 --memory-limit 8GB --enforce-memory --thread-count 4 \
    --aggregator-cores 0-7 --site-cores 8-31 --spool-limit 0 --disk-limit 10GB
```

### 128 one-core aggregators

866 sites sent 2 GB each to 128 aggregators with one core, `--memory-limit 256MB` and 1,024 slices. The sites shared 123
two-core machines (64 in the third row) and the 8-core machine that verified. Three coordinators had four cores each.

The lower bound is the accepted bytes over what the 128 machines received together in the best 8 s of plain TCP from the site
machines, reading and discarding. That was 22.1 GB/s: 121 to 298 MB/s for one machine, with a median of 169. With each aggregator's link
limited to 600 Mbit/s it was 9.6 GB/s.

| Links | Faults | Commit | Round | Bound | Ratio | Accepted | Sent per accepted byte | Peak memory | `plan` |
|---|---|---|---|---|---|---|---|---|---|
| No limit | None | `928830c` | 143.6 s | 78.4 s | 1.83 | 866 | 1.023 | 124 MB | 85 s |
| 600 Mbit/s | None | `928830c` | 230.3 s | 180.2 s | 1.28 | 866 | 1.021 | 126 MB | 187 s |
| 600 Mbit/s | None | `d6499ad` | 236.9 s | 180.6 s | 1.31 | 866 | 1.015 | 129 MB | 187 s |
| No limit | Lost aggregator, dropouts | `928830c` | 252.8 s | 77.6 s | 3.26 | 857 | 1.38 | 127 MB | 165 s |

- **Without a link limit the cores are the limit.** The aggregators received 13.1 GB/s while all were busy, and `shardfold`
  had 13% of each core. In a sample from a smaller cluster of such machines, the tunnel and the hypervisor had the rest.
- **On limited links** they received 8.3 GB/s, or 86% of the plain TCP rate. Some machines could not fill their link, and a share
  moves only in eighths, so a tenth of the aggregators or more were idle for the last 25 s of the second row.
- **The round with faults** had the default spool, and the others none. Its options included `--dropout-fraction 0.01`, and one
  aggregator's machine was destroyed after 80 s. Its slices moved 15 s later. Exactly the 9 injected dropouts were dropped,
  and two sites then downloaded identical results.
- **Promises.** Each share wrote `--history`. `tests.faults check` found no
  violation in any of the four rounds, with no `MachineFault` record to excuse one.
- **`plan`** assumes a network that costs no CPU, and predicts 19 to 41% too little. It had `--uplink 100MB/s --thread-count 1`, and
  `--max-ingress 75.1MB/s` or `--max-ingress 121MB/s --aggregator-spread 2`.

### 1,000 machines

Aggregators as above, with each site on a one-core machine of its own, and no spool. Each machine sent its peers one datagram every 18 s,
because at this size the tunnel delays the first packet on an idle path. Plain TCP reached 14.2 GB/s, with 75 to 182 MB/s for one machine.

| Sites x update | Round | Bound | Ratio | Accepted | Received per accepted byte | Peak memory |
|---|---|---|---|---|---|---|
| 866 x 2 GB | 236.6 s | 122.3 s | 1.93 | 866 | 1.005 | 131 MB |
| 100 x 20 GB | 230.1 s | 141.2 s | 1.63 | 100 | 1.000 | 91 MB |

Shares were nearly equal then, so the slowest machine decided: at 75 MB/s its share of the 2 GB round takes 180 s.
The 20 GB round shared its aggregators' machines with a 24 MB software update.

#### From 16 to 128 aggregators

Two sites of 2 GB for each aggregator, without a spool. Sites and aggregators had one core each, except the verifying
site. The four rounds ran at once, on disjoint aggregators whose plain TCP rate was not measured.

| Aggregators | Sites | Round | Accepted rate | For each aggregator | Peak memory |
|---|---|---|---|---|---|
| 16 | 32 | 32.7 s | 1.95 GB/s | 122 MB/s | 58 MB |
| 32 | 64 | 33.3 s | 3.85 GB/s | 120 MB/s | 74 MB |
| 64 | 128 | 36.9 s | 6.94 GB/s | 108 MB/s | 106 MB |
| 128 | 256 | 49.6 s | 10.33 GB/s | 81 MB/s | 109 MB |

Eight times the aggregators give 5.3 times the rate.

### 120 GB updates

Four sites with 8 cores each sent 120 GB each to 16 aggregators with 4 cores, `--memory-limit 256MB` and no spool. The
round committed two copies of the 120 GB result in **354.9 s**, with no resend and a peak memory of 40 MB. The sites set the
pace: the slowest one's machine sent 290 MB/s in a 6 s test of plain TCP, and averaged 338 MB/s in the round.

### Time-scaled replica of production

Production is 1,800 sites x 120 GB on 128 aggregators, in 20 minutes. The replica has the same sites on 32 aggregators, runs 5
times faster, and divides each aggregator's rates by 40. Each profile had 32 aggregator machines with 3 cores, and 16 site
machines with 4. The hypervisor limited the disks' rates. 18 sites dropped out, and one aggregator's machine was destroyed after 72 to 75 s.
Both rounds ran at `95a09c9`, and their histories have no violation of the promises.

| | Production | Replica |
|---|---|---|
| Update | 120 GB | 150 MB |
| Aggregator ingress | 23.2 Gbit/s of payload | `--max-ingress 72.5MB/s` |
| Site timeout, round trip | 30 s, 50 ms | 6 s, 2 ms + `--round-trip 8ms` |
| Fast sites: uplink; disk | 10 Gbit/s; 240 GB at 0.5 GB/s | 7.8125 MB/s; 1.2 GB at 12.5 MB/s |
| Slow sites: uplink; disk | 2 Gbit/s; 2 TB at 5 GB/s | 1.5625 MB/s; 10 GB at 125 MB/s |
| Lower bound | 576 s | 115.2 s |

| Profile | Round | x 5 | Ratio | Accepted | Sent per accepted byte | Peak memory | `plan` for the replica | `plan` for production (projected) |
|---|---|---|---|---|---|---|---|---|
| Fast sites | 200.5 s | 16.7 min | 1.74 | 1,782 | 1.41 | 277 MB | 183 s (-9%) | 16.1 min |
| Slow sites | 207.4 s | 17.3 min | 1.80 | 1,782 | 1.23 | 358 MB | 193 s (-7%) | 16.1 min |

The replica differs from production in these ways:

- It loses 1 aggregator in 32, not 1 in 128.
- The leader's timers do not scale. A site whose heartbeat still arrives is dropped after 10 s, not 6, and the destroyed
  aggregator's slices moved after 15 s, not 3.
- The memory limit is 1 GB, not a scaled 40 MB, because 1,800 connections need it. Blocks are 32 KiB.
- The disk limit applies to reads and to writes separately, whereas `plan` shares one rate between them.

### Power loss and partitions

Two clusters, one with a spool and one without, shared 3 coordinator machines and 5 aggregator machines. They were set up
as in deployment.md, without systemd. In 325 s, one machine at a time suffered 15 power losses that discarded
unsynced writes, 17 partitions (5 of them one-way) and 13 pauses, each of 1 to 5 s. Updates had 4 MB.

| Clients | Rounds | With a fault starting inside | Overlapping a fault | Downloads | Violations |
|---|---|---|---|---|---|
| The fault harness's 8 sites, with site faults and two continuous readers | 75 | 29 | 47 | 1,119 | 0 |
| `tests.faults record` with 4 sites | 170 | 37 | 94 | 680 | 0 |

`tests.faults check` read the histories without any `MachineFault` record, so
no fault excused a failure. Three rounds aborted, each at the operator's request. The longest round took 13.9 s. Memory was
recorded in the first cluster, and peaked at 33 MB.

## Fan-in

**Except for consecutive rounds, these figures are of version 0.1.0.**

Many sites, many slices and many rounds, with all processes on one machine. The options are those of
`shardfold bench`, which verified every round, with the default memory limit of 256 MB.

Each figure is one run on a 32-core AMD EPYC virtual machine, which this and other work kept at a load average of 40 to 380. Times that no
rate limit sets therefore show behavior under overload, not speed. The data directories were on tmpfs (`--directory /dev/shm`)
unless a row says otherwise. Figures that name no commit were measured at `b2f45b0` or earlier, on 16 cores.

### Many sites and slices

Coordinator figures are the largest among three. Its log includes the snapshot. These rounds ran at `95a09c9` on 8 cores, and accepted every site:

```sh
taskset -c 8-15 shardfold bench --sites 10000 --slices 1024 --update-size 1MB --aggregators 8 --thread-count 1 \
    --site-cores 8-10 --aggregator-cores 11-14 --directory /dev/shm
```

| Sites | Slices | Round | Sent per accepted byte | Coordinator CPU | Coordinator memory | Log | Aggregator memory |
|---|---|---|---|---|---|---|---|
| 2,500 | 1,024 | 46 s | 1.07 | 32 s | 109 MB | 2.6 MB | 145 MB |
| 5,000 | 1,024 | 78 s | 1.00 | 61 s | 154 MB | 4.2 MB | 155 MB |
| 10,000 | 1,024 | 187 s | 1.02 | 161 s | 242 MB | 6.2 MB | 172 MB |
| 10,000 | 256 | 60 s | 1.02 | 53 s | 217 MB | 3.9 MB | 125 MB |
| 10,000, `--kill-leader-at 0.5` | 1,024 | 219 s | 1.02 | 107 s | 262 MB | 6.2 MB | 198 MB |

The aggregators' four cores set the round time. A site costs the coordinator 18 kB of memory and about 0.5 kB of log. The leader used 0.7
to 0.9 cores at every size, so its CPU time follows the round's duration (measured with polls of 1 s, which are now longer). In the last row two leaders shared that work, and
the election made no aggregator count as down. The journal has the election times.

With 1,800 sites, 128 aggregators, 1,024 slices and 4 MB updates, every site was accepted too:

| Conditions | Round | Sent per accepted byte | Coordinator CPU | Coordinator memory | Log | Aggregator memory |
|---|---|---|---|---|---|---|
| No fault | 59 s | 1.00 | 7.3 s | 184 MB | 3.8 MB | 66 MB |
| Leader killed halfway | 83 s | 1.00 | 10.3 s | 158 MB | 3.7 MB | 67 MB |
| The same, beside two other benchmarks | 185 s | 1.40 | 26.9 s | 189 MB | 3.8 MB | 100 MB |
| No fault, at `95a09c9`, pinned as above: 32 aggregators on each core | 426 s | 1.22 | 251 s | 109 MB | 3.7 MB | 86 MB |

Limits:

- **Starved sites are dropped.** Two of five completed rounds of 10,000 x 1,024, both shortly before `95a09c9`, dropped 1,114 and 3,121 healthy
  sites as silent, which fails `bench`. In the first, a test suite was running on the same cores; in the second the cause is not known.
- Aggregators that share cores measure as unequal, so some slices move without a fault. That causes the resends at `95a09c9`.

### Consecutive rounds

`pytest --large -s tests/test_retention.py -k level_off` runs 600 rounds of 400 kB updates with `--keep-rounds 2`. Every
second one is aborted mid-upload, and the test opens 300 idle connections and closes none. Each figure is a sum over the nodes.

| After round | Aggregators: memory | Descriptors | Disk | Coordinators: memory | Descriptors | Disk |
|---|---|---|---|---|---|---|
| 300 | 193 MB | 100 | 2.68 MB | 126 MB | 141 | 3.99 MB |
| 600 | 198 MB | 108 | 2.68 MB | 132 MB | 136 | 5.67 MB |

`pytest --large -s tests/test_long_history.py -k 50000` keeps 50,000 rounds of two sites, with 32 kB in 8 slices on two
aggregators of 64 MB. It ran on tmpfs and loopback, on 4 cores of a shared machine. Memory is the largest node's resident peak.

| After | Time per round, with 3 commands | Aggregator | Coordinator |
|---|---|---|---|
| 5,000 rounds | 40 ms | 25 MB | 35 MB |
| 50,000 rounds | 42 ms | 25 MB | 36 MB |
| A restart of every node | `healthy` after 12 s | 23 MB | 35 MB |

### Sites that fail in every round

`--sites 96 --update-size 4MB --aggregators 4 --max-ingress 10MB/s --uplink 1.5MB/s --site-timeout 3s --spool-limit 0
--dropout-fraction 0.03 --repeat-faults --rounds 4`. The same three sites hang in each round, and get barrier groups from the third.

| Round | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Resent bytes | 112 MB | 100 MB | 0 | 0 |
| Time (the lower bound is 9.3 s) | 13.3 s | 14.3 s | 21.8 s | 21.8 s |

Without a spool, later sites wait at each barrier until its site has finished or is dropped. That ends the resends, but in a
round this short it costs more time than they did.

## CPU time on one machine

Medians and ranges of three runs of `bench/run`, on an idle 32-core Zen 3 over loopback.

### Pinned cores

Two aggregators on 2 cores, without a spool. The sinks take 64 connections on one core and discard the bytes. The untuned one is
a blocking rustls stream over a buffered socket, with 256 KiB reads and default socket buffers. The tuned one requests 2 MiB
from each connection in turn and decrypts in its read buffer, with shardfold's cipher. The baseline is the commit in
[baseline.md](baseline.md).

| GB per CPU-second | Now | Baseline |
|---|---|---|
| Tuned sink | 2.36 (2.22 to 2.49) | |
| Untuned sink | 1.27 (0.93 to 1.47) | |
| 64 sites x 256 MB | 1.81 (1.45 to 1.87) | 0.98 (0.83 to 1.00) |
| 1,800 sites x 16 MB | 1.44 (1.26 to 1.60) | 0.74 (0.74 to 0.75) |
| 64 x 256 MB with the default spool | 1.80 (1.77 to 2.03) | 1.02 (0.96 to 1.07) |
| 64 x 128 MB of BF16 | 1.65 (1.56 to 1.70) | 0.88 (0.79 to 0.93) |
| 64 x 128 MB of F16 | 1.30 (1.25 to 1.39) | 0.72 (0.72 to 0.76) |
| 8 x 1 GB | 1.44 (1.42 to 1.47) | 0.83 (0.80 to 0.85) |

With AVX-512, decryption costs half as much and the untuned sink uses the same cipher, so the ratios are lower. On a busy Zen 5,
commit f655aad reached 54% of the tuned sink and 0.7x the untuned one at 64 sites, and 43% and 0.6x at 1,800.

### Roofline

CPU-seconds for each accepted GB of float32 at 64 sites, from each operation's own rate on a block in cache:

| Operation | CPU-seconds |
|---|---|
| Kernel receive: the tuned sink without decryption | 0.246 |
| AES-128-GCM | 0.140 |
| XXH3 checksum | 0.022 |
| Range check and addition | 0.021 |
| Sums, over 64: three writes, one TLS transfer, the division, and two each of XXH3 and BLAKE3 | 0.026 |
| Total, which is 2.20 GB per CPU-second | 0.455 |

shardfold reaches 82% of that limit. A sink does only the first two rows, so no aggregator that verifies, adds and stores exceeds
85% of it. The rest of the gap is credit messages, and blocks that leave the cache while they wait for a lower site. A site does
about the same work again: a checksum, a range check, encryption and a kernel copy. At the production target's 1.4 GB/s, an
aggregator needs about one core.

### Cores

One aggregator takes 64 sites, timed until the last byte.

| Cores | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| GB/s | 1.87 (1.86 to 1.98) | 3.07 (2.83 to 3.14) | 4.56 (4.10 to 4.59) | 5.99 (5.85 to 6.01) |
| Efficiency | 100% | 82% | 61% | 40% |

A row's blocks arrive on different cores and are added on one, and the window that the cap allows keeps only 6 of the 8 cores
busy. The machine has its own limit: 8 sinks that share nothing reach 65 to 75%, and so do 8 aggregators with one thread
each. Beyond about 25 Gbit/s, run several aggregators on a machine, and give them the same failure domain.

### Latency

A round of 8 x 1 MB takes 43 ms (40 to 47, over 15 rounds).

| | Now | Baseline |
|---|---|---|
| Last byte to commit, 64 x 256 MB | 20 ms (14 to 21) | 52 ms (51 to 71) |
| Last byte to commit, 8 x 1 GB | 50 ms (12 to 64) | 250 ms (201 to 287) |

A sum reaches its replica during the fold, so the time after the last byte does not grow with the slice size. With a memory
limit below 128 MB, or a replica that cannot keep up, it includes copying the rest of the slice.
