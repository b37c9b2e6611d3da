# The upload data path

## Problem

At the [baseline](baseline.md) an aggregator accepted 1.0 GB per CPU-second where a sink that only decrypts takes 2.3. Its
profile had 14% in `memmove` and about 5% in rustls's allocations and record handling, 10% in additions that take 3% in
cache, and 23% in `recv`.

Two machines were used, as in [docs/performance.md](../docs/performance.md). The Zen 5 had a load average of 50 to 300 from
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
| `MSG_MORE` within one credit | 64 sites, Zen 5, GB/CPU-s | 1.73, 2.02, 2.13 | 1.69, 1.87, 1.96 | none on the aggregator |

The three changes to sum writes show nothing at 64 sites, where sums are 5% of the bytes. Huge pages also halved the time
from the last byte to the commit (250 to 139 ms). `MSG_MORE` avoids a short packet after each write; the sender's gain was not
timed. Neither was validating an update run by run, which removes three binary searches for each 1,024 lanes.

**The record layer.** rustls's buffered API copies a record into its deframer, into a new vector, and out again, and its
unbuffered API still allocates. Kernel TLS is not in every kernel, and was not in these. So rustls does the handshake and
exports the keys, and `transport/src/record.rs` frames records and calls AWS-LC's out-of-place AES-GCM. The cost is about 100 lines
of security-relevant framing, tested against rustls's own, and no key updates: a connection ends after 2^24 records (256 GiB).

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
| 256 KiB blocks under the 256 MB cap, GB/CPU-s | 1.42, 1.27, 1.43 | 1.62, 1.48, 1.60 | A real 13%, but half as many sites could send at once, which decides round time on slow uplinks. Caps from 269 MB get these blocks |

With BBR, up to a fifth of an aggregator's time on loopback was its acknowledgements running the sender's transmit path. Reno
gave 1.95 and 1.80 GB/CPU-s against 1.70 and 1.78, too little to special-case. All figures use the machines' default, BBR.

## Scaling is the largest gap

On the same 8 cores of the Zen 3, one aggregator with 8 threads takes 0.82 to 0.98 GB per CPU-second, and 8 aggregators
with one thread each take 1.18 to 1.22. The engine's lock is not the cause: waiting for it is under 1% of the profile. Waking
threads is 5%, and AES-GCM itself takes twice as long per byte, which suggests cache lines that move between cores, or virtual cores that share a physical one. Neither
fold order nor per-thread buffers changed that. The next design to try shares nothing: each thread owns slices and has its own
connection to each site. Several aggregators on one machine are that design today.

## The yardsticks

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
