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
