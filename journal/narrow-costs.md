# The CPU time of narrow rounds

## Problem

`production-rate --update-size 192MB --seed 9127 --values deltas --result-dtype bf16` on an idle machine of 32 cores, two runs each. The first row has float32 downloads, and is the range of three runs.

| `--update-dtype` | Period, s | Production, min | Target, min | Aggregators' CPU, s | Sites' CPU, s | Sent for each accepted byte |
|---|---|---|---|---|---|---|
| `f32` | 107 to 119 | 18.2 | | 681 to 753 | 1,535 to 1,625 | 1.32 |
| `bf16` | 92.6, 92.9 | 15.1 | 8 | 526, 514 | 1,258, 1,230 | 1.32 |
| `mxfp8` | 95.9, 97.2 | 15.7 | 6 | 573, 580 | 1,284, 1,330 | 1.34 |
| `mxfp4` | 83.9, 87.5 | 13.9 | 5 | 501, 507 | 1,166, 1,200 | 1.33 |

MXFP8 was slower than BF16 with half of its bytes. The aggregators used 6.5 to 7.5 of their 8 cores throughout, at 0.8 CPU-seconds for each GB while they added blocks, and 2.2 at the end,
when they rebased summaries. Deltas mask about a fifth of their lanes, so nearly every Microscaling group has a masked lane.

## Rebasing and masked lanes

Milliseconds for each GB of float32 input, from `measure_rebasing`: 8 segments of MXFP8 deltas with 25% and 9% of their lanes masked, with AVX2 on a busy Xeon. Runs differ by a fifth.

| Stage | Before | After | Change |
|---|---|---|---|
| Rebase | 161, 75 | 76, 59 | The lanes that wait for a mask were a list, with intervals in float64 and branches. They are now float32 arrays over all lanes, and deferred lanes take 5 bytes instead of 12 |
| Decode masked lanes | 201, 216 | 40, 24 | Each run was padded to a group and copied twice, so any mask cost more than a whole block. A batch now has its lengths, scales and elements apart, and the kernel runs over the selected values |
| Encode them, on a site | 272, 299 | 64, 51 | The same, and one pass over the mask for the runs' lengths |
| Summarize | 207 | 169 | Tiles of 1,056 lanes, because 16 rows of 4 KiB share the L1 cache's sets. The gain is within the noise. About 95 is the read from memory |
| Encode and decode the summary | 124 + 63 | The same | Not changed |
| Add the masked lanes | 98, 45 | The same | Not changed |

Runs whose values are below 2^-100 or so, where exponents must be shifted, now travel as float32.

## Kernels

GB of float32 per second on one core, from `measure_narrowing`. An element's bits are the leading bits of an F16 number, so F16C and one multiplication convert it.

| MXFP8, MXFP4 | Round | Encode | Decode |
|---|---|---|---|
| Plain Rust, compiled for AVX2 | 11, 15 | 7.5, 12 | 8.7, 16 |
| The same for AVX-512 | 20, 20 | 11, 10 | 17, 22 |
| AVX2 and F16C, on both | 14, 15 | 13, 11 | 30, 27 |

## Compression on top

A site at its rate limit ran the general codec on the widened values, at 2.3 to 4.6 GB/s, and then sent the shorter narrow form. That was the largest item of the sites' profile.
Now the entropy coder runs on the narrow bytes: always for BF16, where it gives the same 0.33 at twice the rate, and for Microscaling only if a quarter of a sample is zero.
Normal values have 6.5 bits of entropy in an E4M3 element and 3.8 in an E2M1 one, so coding dense groups would save 19% and 5%.

## Adding straight from the narrow bytes

GB of float32 per second for storing 512 MiB of blocks and adding them later, on one core, without the checksum, which both need.

| | `bf16` | `mxfp8` | `mxfp4` |
|---|---|---|---|
| Decode into the pool, and add four blocks at a time | 2.8 | 2.7 | 2.6 |
| The same with non-temporal stores | 3.7 | 3.6 | 3.5 |
| Keep the narrow bytes, and decode each block into the cache to add it | 4.1 | 6.4 | 9.4 |

Against non-temporal stores, that saves 0.03, 0.12 and 0.18 CPU-seconds for each GB.
[Aggregators keep the stored form](#aggregators-keep-the-stored-form) has what was built.

## Where the time went

CPU-seconds in a profile of the MXFP8 period before these changes, with the receiver's and the scheduler's of the same release, on an idle AMD EPYC with AVX2. It took 97.0 s. The
cores' totals include the benchmark's verification.

| | Changed here | Not changed here |
|---|---|---|
| Aggregators, 593 | Decoding 74, masked lanes 20 and a part of 72 in copies and fills, rebase 12 | Kernel 113, addition 39, summaries 30, their coding 43, hashing copy 25, decryption 21 |
| Sites, 1,352 | Rounding 102, encoding 88, run lengths 31, runs 18, a part of 112 in copies and fills | Kernel 238, BLAKE3 228, block tags 213, the generator 75, AES-GCM 60 |

A period of 6 minutes is 37 s of this run, which leaves about 280 CPU-seconds to the aggregators and 850 to the sites. These changes alone do not get there, and their effect on a
whole period is not measured by itself. The command is that of the first table, with `--update-dtype mxfp8`.

## Sites hash the stored form

A block's checksum, BLAKE3 hash and tag cover its *stored form*: the plain narrow encoding, if that has at most three quarters of the block's size. The digest of a narrow
offer therefore differs from that of the same values in float32, and a receipt names the dtype. Before, `receipt verify` accepted only files that were already rounded.

- **The encoding must be a function of the rounded values,** on every processor. Two things broke that. The AVX2 and portable kernels gave groups of zeros different scales. And rounding can
  halve a group's scale, when its largest value rounds down to half of the format's largest, so the one-pass kernel chooses the scale again from the rounded maximum.
- **Blocks are rounded where they are read.** Slices start at any lane, so nearly every block cuts a group, and went through a second buffer.
- **Masked elements are copied from the narrow block** with byte shuffles, and keep their group's scale. They were packed as float32, and encoded again.
- **Rejected:** a hash that aggregators could compute from widened values without the layout, by trying to encode them. It would lose its gain after the first tensor whose length is no multiple of 32.

| GB of float32 per second, one core of a 2.8 GHz Xeon | Round | Encode | Both, in two passes | Both, in one |
|---|---|---|---|---|
| MXFP8, one group at a time | 14 | 13 | 6.7 | |
| MXFP8, scales of 8 groups in one vector | 16 | 18 | 8.5 | 9.6 |
| MXFP4, likewise | 16 | 16 | 8.0 | 8.9 |
| BF16 | 39 | 30 | 17 | 20 |

The two-pass column is computed from the first two. The kernels are bound by their vector operations, so one pass saves only the second search for the maximum.

## Aggregators keep the stored form

The pool and the log hold a block's spans, and masked lanes stay narrow on the heap. A job widens 1,056 lanes of four inputs at a time into the L1 cache, and the float32 kernels add
them. A stored block is narrow exactly if it is shorter than its row, so no message has a flag, and the log's index keeps such lengths. The log's pages are 4 KiB.

The checksum no longer checks the decoder, so a wrong kernel would now change a result instead of dropping a site. The NumPy reference and `verify`, which does not decode, cover that.
A site can hash spans that no client would write. They decode alike on every aggregator, an invalid value still drops the site, and `verify` reports that the given file is not the offered one.

| CPU-seconds of upload threads, 1,100 sites x 24 MB of MXFP8 on a busy Xeon, segments of 64, with narrow blocks but widened masked lanes | Of 33.4 |
|---|---|
| Zeroing the lanes' buffers | 2.1 |
| The allocator, which sorts free chunks of many sizes | 2.0 |
| Decoding runs into those cold buffers | 1.5 |

That led to narrow masked lanes, in buffers of 4 sizes for each power of two.

### Periods

`production-rate --update-size 192MB --seed 9127 --values deltas --update-dtype mxfp8 --result-dtype bf16` on the idle EPYC. **Each row is one run**, and all were verified. The later rows
have the sites' changes above too, which were not timed apart from the aggregators'. The bound is 30.1 s.

| | Period, s | Production, min | Sent | Written | Aggregators' CPU, s | Sites' CPU, s |
|---|---|---|---|---|---|---|
| 7ae2cc3b, under `perf` | 98.7 | 16.1 | 1.36 | 0.081 | 567 | 1,252 |
| The same without dropouts and restarts | 73.7 | 12.0 | 1.17 | 0.060 | 411 | 1,077 |
| The stored form everywhere, segments of 16 | 83.0 | 13.5 | 1.35 | 0.080 | 442 | 817 |
| **Segments of 32**, under `perf` on a contended host | 66.5 | 10.8 | 1.39 | 0.053 | 360 | 884 |
| **Segments of 32**, with `--no-compression --spool-limit 0B` | 62.2 | 10.1 | 1.44 | 0.054 | 349 | 818 |
| Segments of 64 | 58.1 | 9.5 | 1.55 | 0.039 | 307 | 829 |
| That, with grants of up to 32 blocks instead of 8, and no spool | 59.1 | 9.6 | 1.58 | 0.039 | 328 | 845 |
| No summaries and no spool, and every stalled site a suspect | 66.0 | 10.7 | 1.83 | 0.029 | 231 | 775 |

The first guess was that the CPU limited the period. From 40 s on, the aggregators waited for the disk half of the time, and a fifth less CPU time left that as it was.
Summaries were 21 of the 28 GB written, and each is read again. Larger grants gained nothing: 8 narrow blocks already fill one read of the socket.

### The size of a segment

**Simulated** at full length with `--values deltas --result-dtype bf16 --thread-rate 6GB/s`, in seconds, one seed unless there are three. The `production-rate` rows are whole periods
without compression, with half the usual cost of a block, with spooled inputs at their float32 size, and from 64 on with groups of that size. The others are rounds with `--faults`.

| Sites in a segment | 16 | 32 | 64 | 128 | No summaries |
|---|---|---|---|---|---|
| `production-rate`, `mxfp8` | 652 | 483 | 468 | | 515, or 538 without more suspects |
| With 3% dropouts | 673 | 501 | 504 | | |
| With 8% dropouts | 742 | 558 | 541 | | |
| With a disk of 5 GB/s | 421 | | | | |
| `production-rate`, `bf16` | 671 | 551 | 611 | | |
| `production-rate`, `mxfp4` | | | 447 | 460 | 473 |
| `production-fast`, `mxfp8` | 621 | 509, 472, 523 | 611, 560, 565 | | |
| `production-slow`, `mxfp8` | 465 | 544 | 522 | | |
| `many-slow`, `mxfp8` | 308 | 303 | 362 | | |

**Segments have 32 sites** where the disk cannot hold all narrow inputs. 64 is faster on loopback, but loses 8 to 20% in `production-fast`, which has round trips and a lost aggregator. The commit
"Lengthen the segments of large narrow rounds" has that size, with segments that join two groups.

| Also simulated on `production-rate` | Seconds |
|---|---|
| Shorter segments after a round with many dropouts | Wrong: see the rows above. It was removed |
| Segments of 16, and no summaries of rows that follow the sum | 671 against 652. Some site is always stalled, so nearly every row runs ahead |
| Segments of 32, and every stalled site a suspect | 503 against 483 |
| That, and no summaries above 40% of masked lanes; or rebases while 1.2 drops are expected | 502; 496 |
| Segments of 64, but of 16 among the first 128 and the last 264 sites | 641, with the disk full for the last 300 s. The cause was not found |
| No summaries, and 0.6 times the sender limit | 519 against 515 |

### Why 6 minutes is missed

Without compression the simulated ingress is empty for the first 100 s, and the last site offers after 340 s. A late dropout then adds its timeout and a resend.
Even with a disk of 5 GB/s, the period takes 7 minutes. So 6 minutes need downloads that are compressed to about a third of BF16, and cores for that on both sides. In the runs above the sites
used 19 to 21 of their 24 cores until the downloads ended, after 24 to 35 s, and the aggregators 6 to 7.5 of their 8 from then on.

The ingress limit and the sites' limits count wire bytes. The scheduler's rates, capacity and shares all count float32 bytes, and it uses only their ratios. Its initial guess of the capacity is
the link's rate, which is too low for a narrow round until it has measured one.

## Why 1.4 bytes are sent

The reduced period below sent 1.44 for each accepted byte. `round explain` divides it:

| Part | Bytes | Cause |
|---|---|---|
| Masked lanes | 0.27 | Deltas' partial sums cross powers of two often, and more often in a segment of 32. [Wrong guesses](start-and-tail.md#masks-of-deltas) are a part of it |
| Whole blocks | 0.16 | Each of 18 dropouts makes its segment of 32 repeat half an update on average: 18 x 32 x 0.5 / 1,782 |

Masks need no drop: a restart makes later segments run ahead, and each summary is then rebased. That would explain the 15 to 18% that runs without dropouts resent, but those runs'
`masked_bytes` were not kept. Both parts count as float32. On the wire, the run sent 0.38 of the accepted float32 bytes.

## The summary kernel

The **reduced period** has 1,800 sites x 32 MB of `mxfp8` deltas at a sixth of `production-rate`'s link rates, with 2 cores for the aggregators and 4 for the sites. It ran on an EPYC with AVX-512 at a
load average above 100, so only its profile counts. Each build has one profile.

The aggregators' largest symbol outside the kernel was `summarize_terms`, at about one term for each cycle. It was meant to keep 32 lanes' trajectories in registers. The compiler kept them
on the stack instead, and checked for aliasing after each row. The trajectories of a whole tile are now arrays in the L1 cache, and one pass over the lanes adds four rows.

| Milliseconds for each GB of float32, in the cache, fastest of 3,000 | 32 sites, AVX-512 | AVX2 | 16 sites, AVX-512 | AVX2 |
|---|---|---|---|---|
| 32 or 16 lanes at a time | 47 | 85 | 46 | 95 |
| Passes of 8 rows, with iterators in the first and the last loop, which stayed scalar | 41 | 43 | 80 | 85 |
| Passes of 8 rows | 14 | 20 | 16 | 26 |
| **Passes of 4 rows** | 11 | 20 | 17 | 26 |

In the profile it fell from 5.6 to 1.8 of about 80 CPU-seconds. Rounds in float32 use the same kernel.

The `mxfp8` period of [Periods](#periods) ran on a quiet EPYC with AVX2, in three alternating and verified runs. The later build also had the two changes that are removed below.

| | Period, s | Aggregators' CPU, s | Sites' CPU, s | Sent | Masked |
|---|---|---|---|---|---|
| bec95aa5 | 65.8, 60.5, 61.4 | 396, 359, 355 | 803, 790, 765 | 1.44, 1.41, 1.40 | 0.27 to 0.30 |
| With the kernel | 59.6, 56.1, 59.9 | 338, 321, 329 | 843, 784, 796 | 1.43, 1.42, 1.42 | 0.28 to 0.29 |

The medians fall by 3% for the period, from 10.0 to 9.7 minutes in production, and by 8% for the aggregators' CPU time. **Their CPU is still the limit of this run:** nothing arrives for 10 s,
and from 15 to 55 s they use 6 to 7.4 of their 8 cores. Six minutes would leave them about 200 CPU-seconds. The rest of the profile is flat:

| Also in that profile, CPU-seconds | | Outcome |
|---|---|---|
| Cache misses on the headers of narrow blocks and of masked lanes' batches | 2.0 | **No gain** from prefetching all of a job's inputs first: the time moved to the prefetches. Removed |
| The sites' allocator and copies | 9 of 118 | **No gain** from allocating a block's encoding once instead of for each span. Removed |
| Decoding groups; adding them | 2.2; 1.9 | One kernel for both could save at most 3% of the total, so it was not built |
| The aggregators' allocator | 3.5 | No size has over an eighth of it |
| Clearing the pool's new pages | 7 to 10 | The pool's size bounds it. A narrow block uses a quarter of its buffer, but huge pages clear all of it |

A build with `lto = "off"` and incremental compilation does not vectorize these kernels, and took 189 CPU-seconds. Profile only a release build.

## Checkpoints

At full length the simulated disk of 0.5 GB/s limits a narrow round, whatever the CPU. In `production-rate` with `mxfp8` it is 70 to 100% busy from the first upload on. The last 135 s of a round of 390 s only
rebase, at a quarter of the ingress or less. That is also why `mxfp4` is no faster than `mxfp8`. By calculation, summaries are about 55 of the 90 GB that an aggregator writes, and sums and their replicas the rest.

These are **simulated** periods in seconds, at full length with faults and compression, and with `--values deltas --result-dtype bf16 --thread-rate 6GB/s`. Cells have the seeds 1, 2 and 3.

| Sites between checkpoints | 128 | **256** | 256, after a first of 128 | 480, after a first of 128 |
|---|---|---|---|---|
| `production-rate`, `mxfp8` | 411, 407, 407 | 380, 392, 379 | 400, 387, 379 | 385, 375, 378 |
| Written for each accepted byte | 0.055 | 0.051 | 0.050 | 0.047 |
| `production-rate`, `mxfp4` | 413, 406 | 385, 387 | | |
| `production-rate`, `bf16` | 539, 529 | 526, 516 | | |
| `production-rate`, `mxfp8`, 32 GB of disk | 432, 411, 409 | 404, 415, 421 | | |
| `production-rate`, `mxfp8`, a disk of 2 GB/s | | 350, 334, 361 | | |
| `production-fast`, `mxfp8`, which loses an aggregator | 522, 558, 531 | 508, 547, 534 | 531, 512, 538 | 515, 507, 541 |
| That with a disk of 2 GB/s | | 459, 510, 494 | | |
| `production-slow`, `mxfp8`, likewise, with a disk of 5 GB/s | 500, 518 | 502, 535 | | |

**A narrow round of over 1,536 sites has a checkpoint for every 256.** That gains 6% with `mxfp8` and `mxfp4`, and 2% with `bf16`. The other rows differ by less than their seeds do. The price is that a lost aggregator
repeats the sites since a checkpoint that is up to twice as far back, and that an owner must have space for 9 partial sums instead of 5. The last column gains little more, and doubles both again.

Real processes ran two alternating pairs of the `mxfp8` period at a tenth of the length, all verified. The later build has these checkpoints and also frees large frame buffers (a7c0772b).
Other tenants used the host in all runs but the last, so **the periods show no gain by themselves**. The written bytes fell by 13%.

| | Period, s | Aggregators' CPU, s | Sites' CPU, s | Written | The virtual CPUs waited, s |
|---|---|---|---|---|---|
| With the summary kernel | 73.3, 73.7 | 390, 380 | 855, 870 | 0.054, 0.054 | 593, 382 |
| With both further changes | 67.3, 54.8 | 357, 309 | 776, 712 | 0.047, 0.047 | 399, 1 |

| Also simulated with `mxfp8`, seed 9127 only | Seconds |
|---|---|
| No change; checkpoints of 256 | 406; 385 |
| Rebases while 1.2 drops are expected | 405 |
| 0.6 times the sender limit; passes are urgent at 2 instead of 0.7 | 409; 405 |
| No summaries above 40% of masked lanes; none of rows that follow the sum | 406; 401 |
| One pass up to the first checkpoint | 436 |
| Segments and groups of 64, with checkpoints of 256 after the first | 403, and 1.61 sent |

## Untried

- **Summaries that round nothing.** With weights up to 1,000, sums of `mxfp4` terms are exact in float32 by our estimate, and so do not depend on the binade. A summary has a free code to say so. An empty mask
  would still go to the sites, unless the summary kept their checksums. Weights such as token counts would remove the gain.
- Keeping the newest summaries in the three quarters of the pool that narrow blocks leave unused.
- **Credit at the narrow size.** An aggregator does not know which lanes are rounded, so it reserves a float32 block for each request, and float32 lanes for each mask. With round trips that is
  the likely reason why segments of 64 lose. The round's geometry would need the rounded ranges, and the pool buffers of two sizes.
- With segments of 32, decoding and adding take 33 of the aggregators' CPU-seconds, and decoding runs 18. One kernel for the first two, and F16C for runs, might halve both.
- A row that is added and summarized is widened twice. The summary's terms could be added to the totals instead.
- A mask takes 4 KiB for each block and site, a quarter of an MXFP4 block. Above a third or so of the lanes, resending the narrow block would cost less than mask and runs.
- A step on deltas reads and hashes the rounded base, which it does not need.
- A narrow block of 16 KiB takes two pages of the log in MXFP8, although it exceeds one by only 133 bytes.
