# Which codecs

A period moves 432 TB, and the links are the limit. The data below is from real training on CPU with AdamW: four sites, a
3.3M-parameter GPT from scratch (50 local steps), and distilgpt2 fine-tuned for 50 steps at 5e-5 or 10 steps at 1e-5.
`cargo run --release --example measure_codec` gave these ratios for 256 KiB blocks; 16 KiB blocks add at most 0.01.

| Data | Pretraining | Fine-tuning, 50 | Fine-tuning, 10 | The same in BF16 |
|---|---|---|---|---|
| Weights, planes | 0.836 | 0.838 | 0.838 | 0.676 |
| Deltas, planes | 0.773 | 0.636 | 0.535 | 0.127 |
| Weights, difference from the base | 0.741 | 0.575 | 0.455 | 0.065 |
| Mean, difference from the base | 0.714 | 0.561 | 0.447 | 0.066 |

On one core of a loaded machine, float32 planes encoded at 0.4 to 1.6 GB/s and decoded at 3.1 to 6.9 (weights) or 1.0 to 2.5
(deltas). Differences encoded at 0.7 to 1.5 and decoded at 1.3 to 2.5.

- **Planes** need no state, so they are the default of uploads. Three of a weight's four planes are uniform. A sample of 512
  bytes finds them, and they are copied without reaching zstd.
- **Differences** in byte planes were not built: an earlier survey had them at 0.61 for the 50-step mean, above the goal of 0.60,
  because a plane wastes the partly used byte. Coding the bit length and storing the remaining bits gives 0.56. pco reached 0.58
  in that survey, at a tenth of the encoding speed.
- **When.** Timing both modes in turn was rejected: rates are too noisy for a 17% difference. The sender instead asks the kernel
  for the connection's delivery rate, and each end watches its own threads' utilization.

The fuzzers ran for a minute each without a finding: 965,767 inputs for the codecs, and 40,215 TLS sessions.

## Twice the speed, and a codec for deltas

A profile had the serial loop that packs a difference's bits at 6 cycles a value to decode and 10 to encode, against 2 and 4 for zstd.
Deltas passed through zstd three times. These are GB/s of payload for blocks in cache, on a loaded Zen 5 where repeats differ by 25%:

| Encode / decode, 256 KiB blocks | Before | Two fields in each serial step | Eight lanes in AVX2 | The same at 16 KiB, and before |
|---|---|---|---|---|
| Difference, pretraining | 1.1 / 1.9 | 1.2 / 1.8 | 2.4 / 4.2 | 2.0 / 3.3, and 0.9 / 1.6 |
| Difference, BF16 | 0.6 / 1.0 | 0.7 / 1.1 | 1.0 / 1.8 | 0.8 / 1.4, and 0.5 / 0.7 |
| Deltas, fine-tuning, 50 | 1.0 / 2.2 | 1.2 / 1.8 | 1.7 / 2.9 | 1.7 / 2.4, and 0.6 / 1.4 |

- **Pairs of fields** needed no intrinsics, and were expected to halve the loop. They gained little: the loop waits for loads and stores at
  computed addresses, not for arithmetic.
- **Lanes.** Eight lanes share one sequence of words, and a table-driven permutation moves the words of the lanes that need one. The encoder runs
  backward, so that both ends agree on the order without offsets. It costs 32 bytes a block. Without AVX-512 for the loops around it, it is about 15% slower.
- **Deltas** became one symbol, of the exponent and the count of trailing zeros, and one field. Their sizes fell from 0.773, 0.636 and 0.535 to
  0.757, 0.610 and 0.490. Coding them with the base would give 0.741, 0.575 and 0.455, which did not seem worth a second read at both ends.
- **Planes** that are not compressed are now extracted into the output, not copied there. Encoding rose from 1.2 to between 2.0 and 2.7 GB/s.
  Decoding stays at 5.5 to 6.4, most of it zstd's.

The fuzzer then ran 523,912 inputs without a finding.

## Backing off

One busy sample halves the compressed fraction, and recovery takes five samples, so aggregators with spare time still receive raw blocks. An integral
controller was tried: each sample adds 20 times the threads' idle seconds beyond 15%. These are 64 sites x 128 MB on two aggregators, on a
noisy Zen 3, as medians of three alternating runs:

| | Halving | Integral |
|---|---|---|
| Weights at 50 MB/s each, aggregators on 4 cores: seconds, and wire fraction | 2.96, 0.93 | 2.68, 0.86 |
| Deltas at 35 MB/s, the same | 3.43, 0.71 | 2.96, 0.66 |
| Time over `--no-compression`: aggregators on 2 cores | 1.01 (0.95 to 1.06) | 1.03 (1.01 to 1.05) |
| The same on 4 cores, with `--uplink 200MB/s` | 1.07 (1.04 to 1.14) | 1.06 (1.02 to 1.11) |
| Sites on 2 cores, with `--uplink 200MB/s` | 1.14 (1.06 to 1.33) | 0.99 (0.83 to 1.04) |
| Nothing pinned or limited | 1.01 (0.98 to 1.03) | 1.11 (0.87 to 1.17) |

It wins where links are the limit. Where CPU is, these runs cannot show that it stays within 3%, so halving remains. Both start by compressing
every block, and take a rate limit for a slow link even if the limit is never reached. That is probably the loss in the rows with `--uplink 200MB/s`.

## A wavelet tree instead of zstd

zstd's Huffman stage was half of a difference's decoding and 60% of its encoding, and it handles one symbol at a time. The same code's bits can be
ordered by tree node instead: a branch is a bitmap, decoding merges its children's symbols, and AVX-512 merges 64 with two instructions. AVX2 and NEON merge 8 with
one shuffle. The tree comes from a sample, with one escape leaf for rare symbols. The fields now have 16 lanes. No library with this layout was known, and `shardfold/3` was unreleased.

Normal weights with a change of 0.35%, on one shared core of a Zen 5, whose speed varies by 30% between runs. Cells are the ratio, and GB/s to encode and to decode:

| 128 KiB blocks | zstd | Tree, 8 lanes | Tree, 16 lanes | The same with the AVX2 kernels |
|---|---|---|---|---|
| Difference | 0.578, 2.6, 4.1 | 0.578, 5.2, 5.9 | 0.578, 6.5, 6.5 | 0.578, 4.3, 5.2 |
| Planes | 0.835, 3.0, 7.1 | 0.835, 7.5, 14.9 | The same code | 0.835, 5.6, 9.9 |
| Deltas | 0.611, 2.4, 3.4 | 0.615, 3.2, 4.2 | 0.616, 3.8, 4.4 | 0.616, 2.2, 3.1 |
| BF16 difference, mostly unchanged | 0.083, 0.9, 2.0 | 0.047, 2.3, 3.0 | 0.047, 2.7, 3.5 | 0.047, 2.1, 3.0 |
| Difference, 16 KiB blocks | 0.581, 1.6, 2.6 | 0.581, 3.2, 5.0 | 0.582, 3.3, 5.3 | 0.582, 3.0, 4.8 |

- **A dominant symbol** costs less than a bit, because a skewed root's bitmap is itself a stream. That is the fourth row's ratio.
- **Deltas lose** 0.005, or 0.01 in 16 KiB blocks: they have over 100 leaves of about 3 bytes each. Their trees are also deep, so AVX2 gains nothing for them.
- **Scalar kernels** were 2 to 6 times slower than zstd, so the portable ones are written around a byte shuffle, which is NEON's on AArch64. There they were tested under QEMU, and not timed.
- The AVX2 column still has AVX-512 in the loops around the kernels.
