# Compression for ends without spare CPU time

**Decision:** an upload's block that is not entropy-coded is sent in `Codec::Float28`, which has 28 bits for each float32.

## Problem

The simulator gave compression the largest gain of all ([start-and-tail.md](start-and-tail.md)), but real uploads saved 2%. These are single runs of
`production-rate --update-size 192MB --seed 9127` on the idle 32-core EPYC, which has AVX2 and no AVX-512:

| Uploads | Period | Aggregator CPU-seconds per GB | Upload's wire fraction | Download's |
|---|---|---|---|---|
| Raw | 96.4 s | 1.57 | 1.00 | 0.83 |
| Byte planes whenever the site has time, without a reference | 96.1 s | 1.67 | 0.91 | 0.84 |
| Planes first and then differences, backing off at 95% utilization instead of 85% | 92.6 s | 1.61 | 0.96 | 0.83 |

| Seconds of the raw run | Limit |
|---|---|
| 0 to 14 | The first segments' downloads and offers. Downloads have their best ratio, 0.70, from 5 to 10 s |
| 14 to 55 | The CPU of both ends: 7 of 8 and 21 of 24 cores. The sites' governors then refuse compression too, also of downloads |
| 55 to 82 | The ingress, with 6.0 to 7.0 busy cores |
| 82 to 96 | The last resends. The third run sent 0.82 of those bytes, which is all that differences give beside raw masked lanes |

So the bytes of the start and the tail were compressed already, and the middle had time for no codec. Planes cost the aggregator 0.29 CPU-seconds for each decoded GB: 0.11 to
gather the block in a cold buffer of the pool, 0.09 for the tree, and 0.06 to interleave. They save about 0.06 in the kernel and in AES-GCM.

## The codec

The exponents of 256 neighbouring weights or deltas nearly always lie within 16 binades, which frees 4 of their 8 bits. Packing needs only shifts and masks between whole vectors,
and the compiler vectorizes it. The aggregator decodes each TLS record as it arrives, so it gathers nothing.

| One loaded Ice Lake core with AVX2, weights in cached blocks of 128 KiB | Ratio | GB/s to encode; to decode |
|---|---|---|
| Differences | 0.705 | 2.0 to 2.5; 2.3 to 3.2 |
| Planes | 0.835 | 2.3 to 3.7; 4.2 to 8.1 |
| **Float28** | 0.878 | 13 to 19; 17 to 28 |

Rejected on paper:

- **Three bits for the sign and the exponent.** 2 to 4% of normal values would need an escape of 3 bytes, which leaves 0.86 to 0.87.
- **A list of escapes for each block** instead of raw groups. It gains 0.002, and the decoder would need the list before the first group.
- **Planes as a middle level.** Beside Float28 they save 0.04 of the bytes for 0.25 CPU-seconds per GB, and differences 0.17 for about 0.7.
- **A cache of verified reference blocks.** Few blocks have a reference while the CPU is the limit. A cached read now goes to a buffer of the thread instead of the pool.

A run that the codec does not shorten makes the connection send its next 15 runs raw, because those share a message.

## Summaries, changed with it

None of these was timed by itself in a period. The figures are the CPU-seconds that their functions took before, of about 540.

| Change | Before |
|---|---|
| The AVX2 loop of a summary keeps 16 lanes in registers instead of spilling 32, and masks the sign once | 26 |
| A rebase tests an interval's two ends with one pair of bounds | 14 |
| Words are built and decoded in a thread's buffers, one summary at a time, in the codec's bit order | Part of 17 in copies and 16 in the allocator |
| A branch with two leaves is neither split nor merged. Planes decoded at 6.0 to 7.9 GB/s, against 4.2 to 8.1 on a loaded core | Part of 16 |

## First runs

These are single runs of the command above, all verified. The host kept the machine's CPUs waiting in four of
the five, and the first, second and fourth also waited for the disk. Such waits had turned the raw run's 96 s into 109 s before, so these runs show neither a gain nor a loss.

| Run | Seconds of waiting for the host's CPUs | Period | Aggregator CPU-seconds per GB | Sent | Upload's wire fraction | Written |
|---|---|---|---|---|---|---|
| Weights | 163 | 110.8 s | 1.88 | 1.14 | 0.87 | 0.069 |
| With urgent passes while the CPU is the limit, and backing off at 95% | 545 | 137.0 s | 2.18 | 1.14 | 0.85 | 0.069 |
| With segments of 32 after the first 256 sites | 143 | 105.5 s | 1.87 | 1.22 | 0.88 | 0.053 |
| Deltas | 146 | 123.5 s | 2.14 | 1.32 | 0.89 | 0.081 |
| Deltas with segments of 32 | 1 | 98.1 s | 1.76 | 1.40 | 0.88 | 0.055 |

In the last run, a full ingress of 5.8 GB/s carried up to 7.1 GB/s of updates on 6.7 cores. The raw run's carried 5.7 to 5.8 GB/s on 6.0 to 7.0. [Segments of 32](summary-space.md#segments-of-32-for-float32-deltas) later became the default for deltas.
Urgent passes let all sites start within 63 s, and only 255 were accepted after 126 s. In the simulator they gained nothing for two seeds (84.9 and 84.6 s against 84.8 and 84.0 s).

Rounds on loopback without limits, one run each on the idle host, with two aggregators of 256 MB on the sites' cores:

| Round | 0.6.0 | Now | Aggregator CPU-seconds | Site CPU-seconds |
|---|---|---|---|---|
| 150 x 200 MB of wide noise, 4 cores | 13.3 s | 12.9 s | 29.3, 22.5 | 19.8, 25.7 |
| The same with weights | 14.5 s | 12.5 s | 32.8, 21.3 | 21.4, 25.1 |
| 1,800 x 12 MB of weights, 8 cores | 8.6 s | 7.3 s | 35.0, 25.2 | 22.6, 26.1 |

## The codec by itself

One build of bec95aa5 with a temporary switch, in alternating runs of `production-rate --update-size 192MB --seed 9127` on the idle EPYC, two each, all verified:

| | Period, s | Aggregators' CPU, s | Sites' CPU, s | Upload's wire fraction |
|---|---|---|---|---|
| Without Float28 | 95.3, 94.3 | 585, 584 | 1,278, 1,254 | 0.98 |
| With it | 93.7, 93.9 | 574, 583 | 1,248, 1,243 | 0.88 |

**It stays:** it saves a tenth of the upload's bytes for no CPU time at either end. Its 1% of the period is within the spread of two runs, because the CPU and not the link limits this one.

A wrong guess was that it caused the sites' higher CPU time in `few-large` and `many-small`. Their default values are wide noise, which it does not shorten, and an idle aggregator behind a fast link
does not ask for it. These are the sites' CPU-seconds in three alternating runs on six cores of a busy machine:

| Wide noise | 0.6.0 | bec95aa5 | That with `--no-compression` |
|---|---|---|---|
| 100 x 100 MB | 4.3 to 5.1 | 5.5 to 6.3 | 5.4 to 5.9 |
| 1,200 x 6 MB | 7.4 to 10.5 | 8.6 to 9.1 | 6.9 to 8.4 |

The first row's increase remains without any codec. Its likely cause is that [sites now check what they send](upload-hashing.md#the-site-checks-what-it-sends), which was not timed apart; the aggregators fell from 7.8 to 9.3 CPU-seconds to 5.9 to 7.4.
In the second row, turning off only Float28 changed nothing beyond the noise (four runs each, of a build without LTO).

## Untried

- Float28 for masked lanes, which are a fifth of the bytes of deltas, and for downloads that a busy site takes raw.
- Wake-ups take 27 CPU-seconds. On loopback the sender pays for the reader's, so a threshold on a site's download sockets might save a third of them.
