# The upload data path

## Problem

At the [baseline](baseline.md) an aggregator accepted 1.0 GB per CPU-second where a sink that only decrypts takes 2.3. Its
profile had 14% in `memmove` and about 5% in rustls's allocations and record handling, 10% in additions that take 3% in
cache, and 23% in `recv`.

Two machines were used: the Zen 3 of [docs/performance.md](../docs/performance.md), and a Zen 5 with AVX-512. The Zen 5 had a load average of 50 to 300 from
unrelated work, so it could show only large effects. The Zen 3 was otherwise idle, but its host was not: equal runs
differ by up to 20%. Each list below is consecutive runs, alternated with the list beside it.

## Kept

| Change | Workload, machine, unit | Without | With | Median gain |
|---|---|---|---|---|
| Decrypt records straight into the block | 64 sites, Zen 5, GB/CPU-s | 1.83, 1.57, 1.35, 1.49, 1.76 | 2.17, 2.08, 1.73, 2.02, 2.13 | 32% |
| XXH3 instead of CRC-64 | 64 sites, Zen 3, GB/CPU-s | 1.44, 1.38, 1.39 | 1.59, 1.52, 1.59 | 14% |
| A site sends 128 KiB a write, not 64 | 32 sites, 14 shared cores, Zen 3, GB/s | 5.04, 4.95, 5.04 | 5.52, 5.42, 5.48 | 9% |
| Sums are written from their blocks, with no staging copy | 8 sites, Zen 3, GB/s | 2.49, 2.60, 3.05 | 2.64, 2.76, 2.59 | within noise |
| Sum writes wait for 8 rows | the same | 2.64, 2.76, 2.59 | 2.73, 2.88, 2.76 | 5% |
| Huge pages for the pools | the same | 2.73, 2.88, 2.76 | 2.89, 3.28, 3.61 | 19% |
| Branch-free F16 widening | one block, Zen 5, GB/s | 5.2 | 19.2 | 3.7x |
| Vectorized mean: F32, BF16, F16 | the same | 21, 3.8, 0.7 | 66, 29, 20 | 3x to 27x |
| *ring*'s AES-GCM without AVX-512 | 64 sites, 1 core, Zen 3, GB/CPU-s | 1.73, 1.74, 1.69 | 1.94, 1.97, 1.88 | 12% |
| The same | 32 sites, 14 shared cores, Zen 3, GB/s | 5.44, 5.77, 6.12 | 6.83, 6.84, 6.74 | 18% |
| Two passes get half of the block memory each, not a third | 64 sites, 8 cores, Zen 3, GB/s | 5.52, 6.29, 3.00 | 6.37, 7.07, 5.82 | 15% |
| That, and a site reuses one chunk buffer for each thread | 32 sites, 14 shared cores, Zen 3, GB/s | 5.80, 5.09, 6.02 | 5.44, 5.77, 6.12 | within noise |
| `MSG_MORE` within one credit | 64 sites, Zen 5, GB/CPU-s | 1.73, 2.02, 2.13 | 1.69, 1.87, 1.96 | none on the aggregator |

The three changes to sum writes show nothing at 64 sites, where sums are 5% of the bytes. Huge pages also halved the time
from the last byte to the commit (250 to 139 ms). `MSG_MORE` avoids a short packet after each write; the sender's gain was not
timed. Neither was validating an update run by run, which removes three binary searches for each 1,024 lanes.

**The record layer.** rustls's buffered API copies a record into its deframer, into a new vector, and out again, and its
unbuffered API still allocates. Kernel TLS is not in every kernel, and was not in these. So rustls does the handshake and
exports the keys, and `transport/src/record.rs` frames records and calls AES-GCM itself. The cost is about 100 lines
of security-relevant framing, tested against rustls's own, and no key updates: a connection ends after 2^24 records (256 GiB).

**Two cipher libraries.** Decryption was over 40% of an aggregator's time on the Zen 3, because AWS-LC uses the vector AES
instructions only with AVX-512. On 16 KiB records, in GB/s, the Zen 3 gives 7.6 with *ring*, 4.1 with AWS-LC and 4.0 with Graviola.
The Zen 5 gives 6.7, 11.1 and 10.0. Neither of the first two wins on both, so `transport/src/gcm.rs` chooses by the processor's
features. *ring* works only in place, and its copy into a cold block takes back almost half of the gain.

**XXH3.** `crc-fast` needs AVX-512 for its 35 to 47 GB/s, and runs at 11 without. XXH3-128 runs at 33 to 42 on both
machines, so it is level or 2% behind on the Zen 5. Stored headers keep CRC-64.

## Tried and dropped

| Idea | Without | With | Why not |
|---|---|---|---|
| Read arrived blocks in fold order (commit d73aaae), Zen 3, GB/CPU-s | 1.44, 1.30, 1.40 | 1.41, 1.37, 1.35 | The additions fell from 7.6% to 3.4% of the profile, as hoped. But rows then finish singly, so credit goes out singly, and `send` rose from 4.3% to 7.8% |
| A window of 6 rows with credit for 3 at a time | 1.59, 1.52, 1.59 | 1.57, 1.51, 1.61 | Fewer system calls, but probably more bytes in flight than the cache holds |
| That, and fold order | the same | 1.59, 1.51, 1.43 | The two gains did not add |
| That window, and all memory open to one pass | 1.42, 1.27, 1.43 | 1.18, 1.02, 1.19 | Slower |
| Socket reads of 64 KiB, not a whole block | 1.41, 1.37, 1.35 | 1.41, 1.23, 1.28 | Slower |
| Decrypt in place, then copy | 1.59, 1.52, 1.59 | 1.54, 1.43, 1.39 | Slower, and no better with 8 threads |
| `SO_RCVLOWAT` of the rest of the block, GB/s | 5.04, 4.95, 5.04 | 5.21, 4.49, 5.19 | Nothing on loopback, whose packets are 64 KiB. It may gain on a real link, which was not tried |
| Each thread reuses its own buffers, 8 threads, GB/s | 4.45, 4.14, 4.69 | 4.60, 4.46, 4.47 | Nothing, with or without fold order |
| Read ciphertext into the block and let *ring* decrypt it there (commit c7ac140), GB/CPU-s | 1.94, 2.03, 1.92, 2.15, 1.58, 1.78 | 1.78, 1.90, 2.00, 1.94, 1.81, 1.78 | Nothing. `memmove` fell from 12% to 3% of the profile, but the cache misses of a cold block only moved |
| Passes of 16 sites, not 32, 8 threads, GB/s | 6.37, 7.07, 5.82 | 5.95, 6.81, 6.04 | Nothing. Passes of 8 gave 5.40, 5.84, 4.27, since they write more sums |
| Credit for half of the window at once, not a third, the same | 6.37, 7.07, 5.82 | 6.04, 6.71, 4.95 | Slower |
| 256 KiB blocks under the 256 MB cap, GB/CPU-s | 1.42, 1.27, 1.43 | 1.62, 1.48, 1.60 | A real 13%, but half as many sites could send at once, which decides round time on slow uplinks. Caps from 269 MB get these blocks |

With BBR, up to a fifth of an aggregator's time on loopback was its acknowledgements running the sender's transmit path. Reno
gave 1.95 and 1.80 GB/CPU-s against 1.70 and 1.78, too little to special-case. All figures use the machines' default, BBR.

## Scaling is the largest gap

On the same 8 cores of the Zen 3, one aggregator with 8 threads takes 0.82 to 0.98 GB per CPU-second, and 8 aggregators
with one thread each take 1.18 to 1.22. The engine's lock is not the cause: waiting for it is under 1% of the profile. Waking
threads is 5%, and AES-GCM itself takes twice as long per byte, which suggests cache lines that move between cores, or virtual cores that share a physical one. Neither
fold order nor per-thread buffers changed that.

**The machine's own limit.** Eight sinks that share nothing fall from 2.13 to 1.59 GB per CPU-second (tuned) and from 1.45 to
about 0.95 (untuned). So 65 to 75% is the most that any design shows on these 8 virtual cores, and the target of 80% cannot be
tested on them.

**Fold threads (commit d9affac), dropped.** Each site's connection was bound to one thread, which also added that site's
blocks, so that only a row's totals moved between cores. With 256 sites on 8 cores it used less CPU (0.79, 0.81, 0.94 GB per
CPU-second against 0.74, 0.77, 0.84) but was slower (4.16, 4.19, 4.99 GB/s against 4.41, 4.73, 5.27), and much slower on a busy
host (0.9 against 1.5). A row now waits for each thread in turn, and the window that 256 MB allows does not cover those wake-ups.

The next design to try shares nothing: each thread owns slices and has its own connection to each site. Several aggregators on one
machine are that design today.

## Default settings with real sites

`bench/aggregator_cpu.py` runs 64 `submit` processes against two unpinned aggregators. The figures are from an idle 32-core EPYC
without AVX-512, where the sinks gave 4.56 (kernel), 2.93 (tuned) and 1.59 (untuned) GB per CPU-second. [upload-threads.md](upload-threads.md) has what came of it.

**The profile**, on the busy Zen 5: the kernel 38%, AES-GCM 23%, additions 7.5%, `memmove` 3.9%, XXH3 2.7%, and no function of the
fold's bookkeeping above 0.5%. The guess that `core`'s overflow checks stop the float32 addition from vectorizing was wrong: it runs at
41 GB/s in cache. The F16 addition (11 GB/s) and the means (32, 13 and 9) ran at about half of the rates above, probably from the
load: their disassembly has packed instructions and no `jo`. AES-GCM costs over twice its rate in cache, so three other ways to write a cold block were tried.

| Variant, 8 threads | GB/CPU-s | GB/s |
|---|---|---|
| As it is | 0.70, 0.69, 0.70 | 5.99, 6.04, 6.15 |
| Decrypt in place, then copy | 0.71, 0.71, 0.70 | 5.69, 6.20, 5.64 |
| `prefetchw` on a record's destination | 0.70, 0.67, 0.71 | 5.92, 5.72, 5.62 |
| Zero a record's destination first | 0.71, 0.65, 0.71 | 6.16, 5.65, 5.62 |
| rustls's buffered record layer at both ends, with the same socket reads | 0.56, 0.56, 0.54 | 5.08, 5.36, 5.27 |

**The record layer stays.** It had to gain 15%, and gains 25% in bytes per CPU-second. With one thread it gains 37% (1.53, 1.36, 1.40
against 1.02, 1.00, 1.08).

**Threads are the largest cost.** One thread takes 1.40 GB per CPU-second, two 1.16, four 0.86 and eight 0.70. But each doubling also
raises throughput, by 55%, 23% and 14%, so a lower fixed default would slow fast links. A count that follows the load was not built:
Tokio's is fixed at start-up. Even one thread reaches only 0.88x the untuned sink, so that alone cannot meet the target of 1.5x.

**Open.**

- On 4 cores at 3.27 GB/s, the governor leaves about 60% of the blocks raw although only 3.0 cores are busy on average.
- A round of 8 x 1 MB takes 52 ms against 43 ms at commit 2cfa670. Eight such rounds, with the start-up, make 1,702 syncs against
  1,370, and 125 `renameat` calls against 21. The aggregators' copy of the metadata is the suspect; it was not confirmed.
- On the overloaded Zen 5, rounds of 64 x 16 MB sent 9 to 11% of their bytes twice. On the idle machine, at 256 MB, it was at most 1%.

## The yardsticks

- **The Zen 5's comparison**, at commit f655aad and a load average above 100, in GB/s: gloo 14.1, shardfold 8.19, Flower 0.80,
  Hivemind 0.60, FLARE 0.31. In GB per CPU-second: tuned sink 4.81, untuned 3.80, shardfold 2.58 at 64 sites and 2.09 at 1,800.
  Its 14x over Hivemind became 8.7x on the idle Zen 3, which the docs now use.
- **The sink.** On the Zen 5, unrequested streams read 512 KiB a turn gave 1.5 GB/CPU-s, and 3.5 with 4 MiB a turn. Requesting 8 turns ahead
  keeps the data in cache and the transmit path off the receiver: 3.8 with 512 KiB turns, 4.6 with 1 MiB and 5.2 with 2 MiB. An
  aggregator cannot copy that, since 2 MiB from each of a pass's 32 sites is most of its block memory.
- **Page faults.** Single cold rounds mostly time page faults: FLARE's first round had 1.0 million and ran at half the speed of its
  third. Warm processes whose allocator keeps its memory need no trick outside the process, and the results report the remaining faults.
- **gloo.** With 4 MiB chunks, 64 posted receives gave 8.8 GB/s on 2 servers and 11.2 on 4; 8 posted receives gave 5.3 and 10.4. Chunks of
  1 MiB with 16 posted gave 2.6.
- **FLARE, Flower and Hivemind** use the settings that won an earlier search at 8 sites: PyTorch tensors with 8 MiB
  chunks, the gRPC server rather than SuperLink, and the default part size. They were not searched again at 32 sites.
- **A discarded run.** On cores of the Zen 5 that other work kept fully busy, the sinks gave 3.39 and 2.16 GB/CPU-s, shardfold 2.01
  at 64 sites and 1.31 at 1,800, and one aggregator stayed near 1.5 GB/s with any thread count. Scaling is therefore reported from the Zen 3 only.
- **A second series against gloo** gave 8.5 GB/s (7 aggregators) against 11.9 (4 servers), and 15.6 in gloo's best round. In each
  series one round with 2 aggregators was far slower than the others (4.1 and 2.5 GB/s). The shared disk is the suspect; it was not confirmed.
