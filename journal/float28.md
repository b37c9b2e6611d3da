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

## Result

**The period of the new default was not measured on an idle host.** These are single runs of the command above, all verified. The host kept the machine's CPUs waiting in four of
the five, and the first, second and fourth also waited for the disk. Such waits had turned the raw run's 96 s into 109 s before, so these runs show neither a gain nor a loss.

| Run | Seconds of waiting for the host's CPUs | Period | Aggregator CPU-seconds per GB | Sent | Upload's wire fraction | Written |
|---|---|---|---|---|---|---|
| Weights | 163 | 110.8 s | 1.88 | 1.14 | 0.87 | 0.069 |
| With urgent passes while the CPU is the limit, and backing off at 95% | 545 | 137.0 s | 2.18 | 1.14 | 0.85 | 0.069 |
| With segments of 32 after the first 256 sites | 143 | 105.5 s | 1.87 | 1.22 | 0.88 | 0.053 |
| Deltas | 146 | 123.5 s | 2.14 | 1.32 | 0.89 | 0.081 |
| Deltas with segments of 32 | 1 | 98.1 s | 1.76 | 1.40 | 0.88 | 0.055 |

In the last run, a full ingress of 5.8 GB/s carried up to 7.1 GB/s of updates on 6.7 cores. The raw run's carried 5.7 to 5.8 GB/s on 6.0 to 7.0. No variant became the default.
Urgent passes let all sites start within 63 s, and only 255 were accepted after 126 s. In the simulator they gained nothing for two seeds (84.9 and 84.6 s against 84.8 and 84.0 s).

Rounds on loopback without limits, one run each on the idle host, with two aggregators of 256 MB on the sites' cores:

| Round | 0.6.0 | Now | Aggregator CPU-seconds | Site CPU-seconds |
|---|---|---|---|---|
| 150 x 200 MB of wide noise, 4 cores | 13.3 s | 12.9 s | 29.3, 22.5 | 19.8, 25.7 |
| The same with weights | 14.5 s | 12.5 s | 32.8, 21.3 | 21.4, 25.1 |
| 1,800 x 12 MB of weights, 8 cores | 8.6 s | 7.3 s | 35.0, 25.2 | 22.6, 26.1 |

## Untried

- **Segments of 32 for float32 deltas**, against a control on an idle host. The run above scales to 16.0 minutes, where segments of 16 took about 18 before this codec. The fold cannot tell
  deltas from weights when it cuts its first segments, so it would need the round's kind or the last round's masks.
- Float28 for masked lanes, which are a fifth of the bytes of deltas, and for downloads that a busy site takes raw.
- Wake-ups take 27 CPU-seconds. On loopback the sender pays for the reader's, so a threshold on a site's download sockets might save a third of them.
