# The CPU cost of streamed uploads

## Problem

With [per-site streams](streams.md), CPU-bound rounds took 1.8 to 1.9 times as long as in 0.1.0. Every run below is `bench --aggregators 2`
on loopback, with sites and nodes on the same cores unless noted. Lists are three runs.

## The addition was scalar

It took a quarter of the aggregator's time, and the guess was cache misses on cold 16 KiB blocks. The disassembly had no vector
instruction: the magnitude check subtracts, and `core` keeps overflow checks in release builds. With a wrapping subtraction, adding 30 GB
fell from 13.6 to 3.0 CPU-seconds in a profile on a busy Zen 5, where 0.1.0 took 2.2. A lint now refuses checked arithmetic in that loop.

## Single changes

On an idle Zen 3. Several variants ran at once, each on its own cores but on one disk, which then limited the round times. Cells are therefore CPU-seconds.

| 150 x 200 MB on 4 cores | Aggregators | Sites | |
|---|---|---|---|
| 0.1.0 | 31, 30, 31 | | |
| Streams with the vector addition | 53, 41, 44 | 32, 30, 31 | |
| Waiting for a core counts as saturation | 43, 40, 40 | 33, 31, 31 | Part of the rows below, and [later narrowed](streams.md#what-failed) |
| Always counted as saturated | 40, 38, 37 | 34, 31, 32 | The most that the signal can gain |
| Sites write 256 KiB, not 128 | 42, 44, 44 | 32, 32, 32 | Dropped |
| Four inputs in each pass over the totals | 45, 43, 40 | 34, 32, 33 | Dropped |
| Grants of up to 32 blocks, not 16 | 46, 39, 41 | 34, 31, 32 | Dropped |
| Windows of at most 16 rows | 44, 39, 39 | 30, 26, 26 | Open: a fixed cap would starve distant sites |

| 1,800 x 24 MB on 8 cores | Aggregators | Written for each byte |
|---|---|---|
| 0.1.0 | 60, 61, 57 | |
| Streams with the vector addition | 98, 98, 110 | 0.28, 0.33, 0.24 |
| Waiting for a core counts as saturation | 85, 93, 76 | 0.19, 0.18, 0.02 |
| Always saturated, one pass sending, 256 KiB writes and four inputs a pass | 60, 62, 52 | 0.02 |

On shared cores the upload threads never all become busy, so their utilization hid the limit. The kernel's run queue delay of thread 0 shows it.
The rest was policy. Summaries made the disk the limit, after which the CPU never looked saturated again, and up to 1,800 sites sent at once.

Reusing a site's chunk buffer, reserving the replies' vector and indexing rows without a search were tried together, and dropped. With 150 x 100 MB on
a busy Zen 5, aggregators took 10.9 to 12.1 CPU-seconds against 10.8 to 12.6, and sites 7.8 to 11.0 against 6.8 to 8.9.

## Result

With a scheduler that also sheds senders and keeps no summaries while the CPU is busy and no site has dropped. Alternating runs on a Zen 3, in seconds:

| Workload | 0.1.0 | Now | Aggregator CPU, 0.1.0 | Now |
|---|---|---|---|---|
| 1,800 x 24 MB, 8 cores | 11.8, 12.5, 11.0 | 12.9, 11.5, 13.2 | 47, 50, 44 | 51, 46, 49 |
| 150 x 700 MB, 4 cores | 38.7, 32.9, 35.0 | 45.5, 45.8, 53.3 | 77, 67, 71 | 86, 85, 99 |
| 8 x 2 GB, 8 cores | 6.8, 6.9, 8.6 | 4.4, 5.5, 5.3 | 16, 16, 16 | 18, 19, 22 |

The second row ran beside the others, and the new build's runs also beside the further benchmarks of this page, which overstates its loss.
The host was short of CPU time in the new build's third run. Alone on the machine, 150 x 300 MB on 4 cores took 16.1, 19.4 and 18.5 s
at 523f91a, against 14.4, 15.3 and 16.5 in 0.1.0.

1,800 x 48 MB of weights at `production-rate`'s link rates and memory, without faults or downloads, cost the aggregators 1.04 to 1.06 CPU-seconds
per GB. The untuned TLS sink took 0.70 to 0.97 on that machine.

**Open.** No large item is left in the profile of 150 sites. Of an aggregator's time, the copy from the read buffer into blocks is 4%, the
allocator 4%, and finding a block's row 2%. Sites spend a quarter of theirs in soft interrupts and wake-ups, perhaps for BBR's pacing; that was not confirmed.

## Inputs come from memory

A row waits for its slowest site, so its inputs have left the caches when they are added. One core of a Zen 5 adds 16 such inputs at these GB/s (two runs):

| Inputs in each pass | 16 KiB blocks | 128 KiB blocks | 4 KiB tiles of those, as for a summary |
|---|---|---|---|
| 1 | 9, 10 | 18, 20 | 10, 14 |
| 1, with software prefetch | 11, 11 | 23, 23 | 17, 17 |
| 4 (kept) | 21, 22 | 28, 28 | 25, 27 |
| 16 | 22, 22 | 23, 26 | 25, 25 |

The earlier trial of four inputs was judged by whole runs, whose noise exceeds the gain. The cells below are therefore the CPU-seconds of the affected
functions in `perf` profiles, one run each, on a shared machine where unchanged functions vary by 15%. The workload is `production-rate` at half its
aggregator rates, with 600 x 144 MB and both aggregators on 4 cores. They take 150 to 165 CPU-seconds in all.

| Change | Before | After | |
|---|---|---|---|
| Four inputs in each pass, which also writes a summary's terms and sums | 13.8 | 8.9 | Kept. 3.1 to 1.8 with 150 x 200 MB |
| Trajectories of 32 lanes in registers, not of a tile in five arrays, and aligned scratch memory | 5.1 | 1.1 | Kept. The second run also wrote a fifth less to its disk |
| Decrypting each record straight into its block | 9.8 to decrypt, 4.6 to copy | 14.0 to decrypt | Dropped. The cost seems to be the write to uncached memory, not the copy |
| Grants of up to 1 MiB, not 256 KiB | 8.1 in `sendto`, 1.9 in page faults | 4.9 and 4.3 | Dropped. Longer rounds, which amortize the page faults, were not tried |

The period stayed at 59 to 63 s, with 2.4 to 2.8 of the 4 cores busy. 150 x 200 MB on 4 shared cores showed no gain beyond the noise either:
10.8 s before and 11.0 after, against 7.6 to 8.9 in 0.1.0. What remains is spread widely: `sendfile` takes 19 s, `recvfrom` 17, decryption 10, decoding and
its reference 10 to 15, and checksums 5. The allocator's hottest functions take about 3 s and futexes 4, so neither was replaced.

## When to compress

| Rule | Outcome |
|---|---|
| `LinkMeter` on every connection, as for downloads | 64 x 128 MB of weights took 2.10 and 2.57 s instead of 1.58 and 1.59. An upload that waits for credit looks like a slow link |
| The kernel's delivery rate, and `LinkMeter` only behind a proxy or gateway | Kept. Behind a proxy of 1 MB/s, no block was compressed before. A CPU-bound round behind a fast relay probably pays the cost above |
| A rate limit counts only while it delays requests | Kept. It replaces the comparison of the limit with the codec's rate |

With the unreached `--uplink 200MB/s`, the wire now carries 0.99 of the payload. Against `--no-compression`, the round takes 1.00, 0.89 and 0.73 times as
long with the aggregators on 4 cores, and 1.03, 1.16 and 1.16 with the sites on 2. The second loss is as before, and its cause was not isolated.

## `production-rate` on an overloaded host

At `38ebac5`, seed 1 with direct downloads took 324 s (26.4 minutes) at 2.31 CPU-seconds per GB, while its virtual CPUs waited 2,123 CPU-seconds for the host.
The runs in docs/performance.md waited 47, 2 and 185. A time limit ended two more runs, unverified: seed 2 had reached its verification after 256 s,
and a run with caches had sent 83% of its bytes after 198 s.
