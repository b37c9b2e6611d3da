# Narrow updates

A float32 period moves 216 TB each way, and the wire's precision was the model's. `--update-dtype` lets sites round their deltas to BF16, MXFP8 or
MXFP4. [The manual](../docs/narrow-updates.md) has the formats. [narrow-results.md](narrow-results.md) has the downloads, and [narrow-costs.md](narrow-costs.md) the later work on CPU time, which replaced the kernels, the runs, the compression and the widened digests below.

## Where the rounding happens

| Option | Cost | Chosen |
|---|---|---|
| A source in the client rounds to float32 values, and a lossless codec sends those in their few bits | Each read rounds again, and aggregators decode to float32 | Yes |
| New lane types, added straight from the narrow bytes | Slices and blocks must align with groups of 32, or carry scales twice. Geometry, checksums, summaries, masks, the spool and `verify` all change | Not built. narrow-costs.md measures its kernel |

With the first, the fold and the digests are unchanged, and an error in the codec drops a site for its checksum instead of changing a result.

The offer declares the dtype, and the log refuses another than the round's. A 0.6.0 client ignores the round's dtype and declares none, which is
how it gets its refusal. `verify` takes the dtype from the accepted offers. An accepted site that was revoked cannot read its round, so its heartbeat's reply has the dtype too.

16-bit tensors are left alone: MX values overflow F16 and underflow BF16, so they would need a second rounding. A model that has no other tensors refuses the option.

## Boundaries that cut a group

Slices start at any lane, so nearly every transfer block cuts two groups. The source reads up to 31 more values at each end.
The codec needs no scale from the source: a part of a rounded group gets its own smallest scale, which can only be finer, so its values stay exact. For the same
reason, rounding twice changes nothing. The encoded spans describe themselves, so aggregators need no list of tensors.

The scale is E8M0 and stops at 2^-127. The smallest MXFP8 value is then 2^-136, which float32 holds and BF16 does not.

## Masked lanes

The first version sent them as BF16, on the guess that they are a few percent. That holds for weights. With deltas, 2% dropouts and no spool, they were
17 to 39% of the accepted bytes, and in MXFP4 cost more than the uploads themselves. Now each group with selected lanes sends a count, a scale and the elements.

`bench --sites 128 --update-size 8MB --aggregators 2 --uplink 8Mbit/s --uplink-spread 4 --values deltas --dropout-fraction 0.02 --site-timeout 2s --spool-limit 0B --no-compression`:

| Wire bytes over accepted float32 bytes, seeds 0 and 1 | `f32` | `bf16` | `mxfp8` | `mxfp4` |
|---|---|---|---|---|
| Lanes as BF16 | 1.81, 1.45 | 0.89, 0.70 | 0.59, 0.43 | 0.40, 0.24 |
| Lanes in runs | The same code | The same code | 0.47, 0.38 | 0.26, 0.19 |

A block that also has unrounded tensors still sends its lanes as they are. Sending the whole narrow block instead of dense masks was not built: it takes 0.13 of the block, and runs take 0.08 at half of the lanes.

## Kernels

GB of float32 per second on one core of a shared Intel Xeon with AVX-512, in its cache, as the best of 200 batches (`measure_narrowing`). The loops are
plain Rust under `multiversion`. AVX2 and ARM were not measured. Except for the last row, the builds were incremental and had no LTO.

| MXFP8, MXFP4 | Round | Encode | Decode |
|---|---|---|---|
| One path for all exponents, and a loop over each group | 7.4, 7.1 | 2.3, 2.2 | 1.6, 0.4 |
| Flat loops over 32 groups, with a scale for each value | 7.1, 7.0 | 5.9, 4.5 | 5.7, 5.1 |
| Small groups are shifted by 2^64 apart from the main path, and the codec computes in 16-bit lanes, with `fold` or `array::map` | 16, 15 | 0.2 to 0.4 | 0.2 to 0.4 |
| The same with `while` loops, which need no inlining | 16, 16 | 6.0, 5.3 | 5.6, 5.7 |
| The same in the release profile | 17, 17 | 12, 13 | 14, 18 |

BF16 runs at 42, 31 and 34. The last two rows show that the 16-bit lanes gain only with the release profile's inlining, if at all: the second row was not measured in that profile.

No floating-point operation has a subnormal result, and a subnormal operand only where it rounds to zero anyway. `torch.set_flush_denormal(True)` is inherited by new
threads, and would otherwise make two reads of one block differ. A submit under it gave the reference's bits in all three formats.

## Compression on top

| Normally distributed values | `bf16` | `mxfp8` | `mxfp4` |
|---|---|---|---|
| Narrow codec | 0.500 | 0.258 | 0.133 |
| General codec on the rounded values, at 2.5 to 3.8 GB/s | 0.332 | 0.300 | 0.140 |

The narrow codec always runs. Where compression is on, the shorter of both is sent, which helps BF16 and sparse deltas, and wastes spare CPU time on dense MX values.

## Whole rounds

`bench --sites 64 --update-size 16MB --aggregators 2 --uplink 16Mbit/s --uplink-spread 4 --no-compression`, three runs each, alternately. All processes shared 4 cores of a
loaded machine, on loopback, and the build had no LTO. The times are therefore rough, and `production-rate` was not run.

| | `f32` | `bf16` | `mxfp8` | `mxfp4` |
|---|---|---|---|---|
| Wire bytes over float32's | 1 | 0.500 | 0.259 | 0.134 |
| Round, s | 8.9 to 9.1 | 5.4 to 6.0 | 3.4 to 3.8 | 2.4 |
| Its lower bound, s | 8.0 | 4.0 | 2.1 | 1.1 |
| Aggregators' CPU time, s | 2.7 to 2.9 | 1.7 to 1.8 | 1.8 to 1.9 | 1.6 to 1.7 |

## Untried

- Credit counts decoded bytes, so an upload that memory and round trips limit gains nothing.
- A site rounds each block and then finds its scales again to encode it. One fused pass would save about a third of that.
- Entropy coding of the MX elements and scales.
