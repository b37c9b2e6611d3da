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

The four commands are in [docs/promises.md](../docs/promises.md#the-fault-harness).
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
