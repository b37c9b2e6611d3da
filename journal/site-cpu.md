# The sites' CPU time with caches

## Problem

`production-rate` took longer with caches than without. All 1,800 synthetic sites downloaded at once on 20 cores, and the aggregators were idle meanwhile.

A period of 160 sites x 192 MB on 4 cores with AVX-512 cost the sites 1.85 CPU-seconds per GB of update. The kernel took 33%, BLAKE3 16% (one pass in
each direction, at about 6 GB/s), generating values 7%, and libc's copies, zeroing and allocation 7%. Decoding and AES-GCM took most of the rest.
The encoder hardly ran, because saturated sites do not compress.

## Changes

- **In the client.** Each download connection owned about 1 MiB of buffers, and waited for the rate limit before each block. Buffers now come from a pool
  of the thread, the reference is read block by block, and a cache's reader waits between pieces. Upload chunks come from that pool too, without zeroing.
  A piece for a blocking sink, such as a file, keeps its own pages.
- **In the benchmark only.** A process admits cache downloads until their uplinks add up to 1 GB/s for each thread, which is more than it can decode.
  Early sites then upload while later ones download. No site skips work or exceeds its uplink. Values are also generated with AVX-512.

## Result

Three alternating runs on a busy machine, with `production-rate`'s rates, updates of 128 MB and no faults. The sites had 4 cores, and 2 aggregators and 3 caches shared 2.

| Sites | Version | Sites' CPU-seconds per GB | Period, seconds |
|---|---|---|---|
| 90, which are all admitted at once | e82c839 | 2.25, 2.10, 2.09 | 15.4, 13.9, 13.6 |
| | Buffers and AVX-512 | 2.02, 1.96, 1.95 | 13.4, 12.6, 12.8 |
| 360 | e82c839 | 2.37, 2.16, 2.19 | 58.2 (beside a build), 34.1, 41.7 |
| | Those and the admission | 2.03, 2.05, 1.98 | 37.9, 32.0, 30.4 |

The buffers and the generator were not timed singly, so 7% is an upper bound on the client's gain.

**Not tried:** decrypting straight from the HTTP library's buffer, which would save one copy of the wire bytes.

## A rate limit that is not reached

A site's limit counted as reached for its first 8 MiB and one burst, which is a tenth of a 128 MB update at 200 MB/s. It now counts from its first delay.
An aggregator's limit still starts as reached, because its first credit precedes all bytes. Five alternating rounds of 64 x 128 MB on 2 site cores, with `--uplink 200MB/s`:

| Version | Round, seconds | Wire bytes over payload |
|---|---|---|
| e82c839 | 2.22 (2.14 to 2.39) | 0.988 |
| Now | 2.21 (2.06 to 2.34) | 0.998 |
| Now, with `--no-compression` | 2.22 (2.02 to 2.28) | 1 |

The 16% of [upload-cpu.md](upload-cpu.md#when-to-compress) did not recur on this processor: e82c839 lost 2 and 4% to its own `--no-compression` in two pairs of runs.

## A faster codec, fewer copies, and a thread for each site

The runs below shared a Zen 5 with other benchmarks, which changed its speed by up to a factor of 2. A profile's samples over those of BLAKE3, whose work is constant,
vary less. The workload is `production-rate`'s uplinks with 120 x 128 MB and no faults. The sites had 4 cores, and 2 aggregators and 3 caches shared 2.
Those were saturated, so 97% of the upload was raw, and they decide the period.

| Version, three alternating runs | Sites' CPU-seconds per GB | Over BLAKE3 | Last download ends, seconds | Period, seconds |
|---|---|---|---|---|
| 6a3d681 | 2.78, 2.55, 2.76 | 7.5, 7.4, 7.3 | 10.2, 9.7, 10.9 | 25.6, 25.4, 23.3 |
| 5cfc74d | 2.29, 2.44, 2.13 | 6.1, 6.2, 6.0 | 8.3, 9.2, 8.1 | 16.1, 22.9, 19.7 |

- **[The codec](codecs.md#a-wavelet-tree-instead-of-zstd)**, and these changes in the client, together gave 6.6 to 7.1. They were not timed singly.
  - Records are decrypted from the input's own buffer, which was the "not tried" above.
  - A sink in memory gets each block at once, instead of a piece of 8.
  - An upload waits for its rate limit before it encodes, so no buffer is held during the wait.
- **In the benchmark only**, each site stays on one thread: 6.7, 7.1 and 6.6 fell to 6.2, 6.4 and 5.8. It gains nothing in a round of raw uploads.
- **What is left:** the kernel 37%, BLAKE3 16%, AES-GCM 10%, the codec 8% and generating values 7%. About a third of the kernel's part is loopback's soft interrupts, timers and wake-ups.

One site with 503 MB on 3 cores gains less, because its cores sleep between blocks. These are CPU-seconds per GB, as medians of three alternating runs:

| | 6a3d681 | 5cfc74d |
|---|---|---|
| `submit` of a file, and from Python | 1.41, 1.24 | 1.41, 1.33 |
| The same at 200 MB/s with a reference | 5.44, 2.13 | 4.02, 1.93 |
| `fetch` to a file, and `fetch_into` | 1.69, 0.84 | 1.75, 0.79 |
| The same at 50 MB/s with a reference | 3.61, 3.02 | 3.95, 2.95 |

Further pairs had an unlimited `submit` about 7% higher. It compressed more of its blocks, and with `--no-compression` both builds took 1.33 to 1.36.
The file's reference was on a shared disk, and that `submit` then took 5% longer. With the reference in the page cache it took 1.98 and 2.00 s, at 3.1 and 3.0 CPU-seconds per GB.

## Raw uploads against 0.1.0

The sites' user-space profile is that of 0.1.0. The difference is in the kernel: BBR has no `fq` on loopback, so it paces with a timer, which is expensive in a virtual machine.
Timers, soft interrupts and wake-ups take 17% of the sites' time, against 11%. Rounds of 64 x 200 MB on 4 shared cores, three to eight alternating runs each:

| Tried | Outcome |
|---|---|
| Writes of 64 KiB, not 128 | Sites 0.645 against 0.699 CPU-seconds per GB, but aggregators 0.845 against 0.764, and the round 5.2 against 5.1 s. Dropped |
| Writes of 32 or 256 KiB | Like 64 and 128 KiB. Dropped |
| Yielding after each write, so that a connection's packets are further apart | Sites 0.99 to 1.07. Dropped |
| A vector loop instead of `memcpy` for the synthetic values | No change |
| Reno instead of BBR | Rounds 14% shorter with 150 sites, in 0.1.0 too. A special case for loopback would only improve benchmarks |
| `--site-processes 4` | 4.5 against 5.3 s, while 0.1.0 stays at 3.9. Four threads of one process gain nothing, so the likely cause is the larger CPU share of four sessions. Not made the default |
| An HTTP read buffer of 128 KiB, for downloads | No gain |

**Open:** at 517b28c, 150 x 700 MB on 4 cores takes 39.6, 37.4 and 36.8 s, and 0.1.0 takes 31.3, 29.5 and 30.1. The aggregators take 0.74 against 0.57 CPU-seconds per GB.

## Why caches did not shorten the period

Single runs of `bench --workload production-rate --update-size 192MB --seed 9127 --timeline 10s`, one after another on an idle AMD EPYC of 32 cores.
Repeated runs of one build differ by up to 2%, and the first ran under a profiler, so only the last row's gain is likely to be real.

| Downloads | Period, s | Aggregators' CPU, s | Sites' CPU, s | Ingress from 10 to 20 s; from 20 to 30 s, GB/s | Last download ends, s |
|---|---|---|---|---|---|
| Direct | 98.5 | 588 | 1,300 | 1.5; 4.5 | 50 |
| `--caches 3 --cache-cores 8-11 --site-cores 12-31`, admitted at 1 GB/s for each thread | 95.9 | 506 | 1,173 | 1.5; 4.3 | 42 |
| `--caches 3 --cache-cores 8-31`, admitted at 330 MB/s | 92.9 | 512 | 1,226 | 3.5; 5.4 | 54 |

- **The cause was in the benchmark.** Downloads from caches kept 19.4 to 19.7 of the sites' 20 cores busy for 30 s. Hashing and uploads of the first sites waited behind them, while the aggregators
  used 0.2 and then 2.0 of 8 cores. Four more cores were reserved for nginx. The last row changes both, which were not timed singly. Real sites share no cores.
- **Caches cannot gain much here.** The fold starts with the first sites' offers and overlaps the other downloads, and the ingress is then full either way. Caches save the aggregators 13% of
  their CPU time, and the egress. They shorten a period by more only where the egress is slower than the ingress, or sites are far away.

## The sites' share of a period

CPU-seconds of the sites in `production-rate --update-size 192MB --seed 9127` on that kind of machine, from single runs and their profiles. Aggregators changed between the columns too.

| | Before | After | Change |
|---|---|---|---|
| Float32, all | 1,400 | 1,300 | [NH before GMAC](upload-hashing.md#the-site-checks-what-it-sends) |
| MXFP8 with BF16 results, all | 1,252 | 817 | Those below |
| Block tags | 185 | 9 | NH, over [the narrow bytes](narrow-costs.md#sites-hash-the-stored-form) |
| BLAKE3, with the downloads' | 207 | 88 | The narrow bytes |
| Rounding and encoding | 125 | 94 | One kernel, although the pass before the offer and masked resends now encode too |
| Masked lanes | 50 | 21 | Copied from the narrow block |
| Kernel; generator; copies; AES-GCM | 210; 73; 58; 51 | 213; 62; 52; 50 | |

**Untried:** downloads are unchanged. A connection reads into 132 KiB of its own, and waits for the rate limit between that read and the decryption, so the bytes may leave the cache.
On processors that use *ring*, each record is also copied once, because it works only in place.

## A send queue that was remapped for each write

A connection queues masked lanes and narrow blocks until they fill a write of 128 KiB, and then shrank that queue to 4 KiB. Once the queue had crossed glibc's `mmap` threshold, it stayed in its
own mapping, because `realloc` shrinks such an allocation with `mremap`. Each later write then cost several `mremap` calls and a fault for each page. The queue is now freed, and allocated at the size of a write.

A flat profile had shown only page zeroing, copies and spin locks. Call stacks put 1,940 of the sites' 9,650 samples into the queue's growth, its faults and `mremap`. Afterwards no sample is in `mremap`.

```sh
shardfold bench --workload production-rate --seed 9127 --sites 576 --update-size 32MB --slices 16 --max-ingress 4Gbit/s --max-egress 4Gbit/s \
  --ready-spread 2s --aggregator-cores 0-1 --site-cores 2-5 --thread-count 1 --coordinators 1 --disk-limit 2GB
```

| Sites' CPU-seconds, three alternating runs on a busy machine | Before | After |
|---|---|---|
| Weights | 56.8, 59.6, 50.3 | 45.7, 48.5, 49.3 |
| `mxfp8` deltas with BF16 results | 28.4, 32.5, 29.7 | 27.2, 29.5, 29.0 |

The load changed between these runs, and sites spend spare time on compression.

**The whole workload showed no gain for weights.** One build with a temporary switch ran `production-rate --update-size 192MB --seed 9127` on a contended host. The sites took 1,298 and 1,283 CPU-seconds
with the shrunk queue, and 1,296 without it. glibc raises its threshold whenever a larger mapping is freed, so that process may never map a queue; this was not checked. With `mxfp8` the sites
fell from 855 and 870 CPU-seconds to 776, beside a change of the checkpoints.
