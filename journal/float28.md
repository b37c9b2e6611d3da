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
