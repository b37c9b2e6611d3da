# Rebasing

## Problem

Each pass added its sites to the previous pass's sum. One stalled site therefore stopped every later pass, and one dropout made
all later sites in flight resend. In the model of production with fast sites that cost 2.06 times the lower bound and 1.58 bytes
sent per accepted byte. A spool cannot help there: the disk has a sixth of the ingress rate.

## The arithmetic

A *binade* is the set of floats with one sign and one normal exponent. With `u` as its ULP, its values are `m u` for the integers
`2^23 <= |m| < 2^24`. Let `R(x)` be the integer nearest to `x`, ties to even.

**Lemma 1.** If `2^23 < |R(m + t/u)| < 2^24`, the float sum of `m u` and `t` is `R(m + t/u) u`. The exact sum is within half a ULP of that
value, so its magnitude lies strictly between `2^23 u` and `2^24 u`. Floats are `u` apart there, and an even significand is an even `m`.

**Lemma 2.** `R(x + 2k) = R(x) + 2k` for every integer `k`. So the integer sequence `m[i] = R(m[i-1] + t[i]/u)` has offsets
`m[i] - m[0]` that depend only on the terms and on the parity of `m[0]`, and not on its sign. Call them `e[i]` for an even start and `o[i]` for an odd one.

**Lemma 3.** `|o[i] - e[i]| <= 1`. Two sequences that start 1 apart stay 0 to 2 apart, because `R` is monotonic and commutes with adding 2.

A *summary* runs two float accumulators from the middle of a guessed binade, 1 ULP apart. It is usable only if the even one stays at
least 2 ULPs inside the binade. By induction with lemmas 1 and 3, both then equal their integer sequences. (A float result strictly inside
the binade was rounded from inside it.) The summary stores the exponent, `e[n]`, `o[n] - e[n]`, and an upper bound `v` on how far any `e[i]` lies outside the
interval between 0 and `e[n]`: 8 + 23 + 2 + 7 bits.

**Theorem.** Let the true upstream be `m u` with the summary's exponent. If `m` and `m + e[n]` are both at least `v + 2` inside the binade of `m u`, the
sequential float sum is `(m + e[n]) u` for an even `m`, and `(m + o[n]) u` for an odd one. By lemmas 2 and 3, every element of the integer sequence from `m`
is within `v + 1` of that interval, and so strictly inside the binade. Lemma 1 then applies to each addition in turn.

A lane whose terms are all zero is marked as unchanged, which is exact because a sum that starts at +0.0 is never -0.0. Frozen
parameters' deltas and copied tensors cost nothing that way. Every other lane is *masked*, and is added from its inputs. The guess appears in no
step of the proof, so bad data or a bad guess costs only time.

`rebase/tests.rs` runs the production lane code on an 8-bit format, over every reachable pair of a summary state and a true sum, which covers term
sequences of every length. Seeded float32 tests cover ties, subnormals, signed zeros, cancellation and edges, in all dtypes.

## Several masks in one round trip

A masked lane's exact total is unknown until its inputs return, so each segment of a pass used to cost a round trip, in which the row held its memory.
Now such a lane is tracked as an interval. A usable summary's increment differs from the true one by at most one rounding error for each term on either
side, which `advance_estimate` bounds; an unusable summary makes the interval infinite. The theorem's condition is an interval of one binade, so if both ends meet it,
the true total does. That lane's rebase is *deferred* until the earlier inputs are added, and every other tracked lane is masked.

The bound affects only the cost: the deferred rebase checks the theorem's condition again on the exact total, and a failure discards the summary.
The intervals are float32 arrays over all lanes. [narrow-costs.md](narrow-costs.md) has their cost against a list of the tracked lanes.

## Design

| Question | Options | Choice |
|---|---|---|
| Where the accumulators start | At the estimate, which needs the start, both ends and both extremes, or in the middle of the binade | The middle: 5 bytes a lane, no sign, and an estimate near an edge does no harm |
| What a summary covers | A pass, or a part of one | A *segment* of about 16 sites. It is local to an aggregator, so groups, names and the log are unchanged |
| When a row is summarized | Always, or when its sum cannot take it | Rows follow the chain while it moves, so a round without faults resends nothing. They are also summarized where a drop is expected |
| The guess | The nearest earlier sum, the segment's own inputs, or the mean of all inputs seen for the row | The mean, 2 bytes a lane in memory. No earlier sum exists while the lowest site is late. Own inputs alone sent 1.23 instead of 1.17 |
| Verification | A checksum for each block in memory, or a tag in the summary | The tag. The table would take 300 MB for 2,000 sites x 20 GB on 16 aggregators. [streams.md](streams.md) replaced it by one checksum for each segment and slice |

A site answers a mask with the packed lanes and the checksum of the whole block that it took them from. The tag ties the summary's bytes to the
checksums of the blocks that it was computed from, and the seal ties those checksums to the offer. A changed file or a corrupt summary causes a
full resend, which decides whom to blame. Like every transfer checksum, this detects accidents: a site that lies can change only its own terms.
The price is that a site reads its update again for each rebase.

## Masked resends against edge lanes on disk

The alternative keeps the inputs of lanes that the estimate puts near an edge. It was compared in NumPy (1,792 sites, skewed weights, 26 segments
in flight in random order), and not built. Figures are percentages of all inputs.

| Updates | Masked | No margin: kept / still missing | Margin of 2% | Margin of 10% |
|---|---|---|---|---|
| Weights | 6.5 | 6.1 / 0.9 | 11.8 / 0.4 | 34 / 0.2 |
| Deltas, correlation 0.3 | 22 | 13 / 12 | 18 / 10 | 40 / 5 |
| Noise | 70 | 43 / 31 | 48 / 28 | 66 / 16 |

For weights it would save 5.6% of the ingress, and write and read 6.1% of the input. At a sixth of the ingress rate that is 71% of the lower bound in
disk time, on a disk that is already 92% busy. Nearly every block would still lack some lane, so the round trip and the site's second read
would stay. A disk that is fast enough for it can spool whole blocks.

## Against chained passes

Round time over the lower bound / bytes sent per accepted byte, with faults. The model and its limits are in [scheduler.md](scheduler.md#ablations).
"Chained" is the same engine with summaries off: every site may send, and the spool keeps what it can. It has no speculative chain, with which the engine of 2cfa670
took 2.07 for fast sites and 3.52 for many slow ones in `plan`.

| Workload | Chained, with the spool | Rebased |
|---|---|---|
| Fast sites, weights | 2.06 / 1.58 | 1.50 / 1.17 |
| Fast sites, deltas | 2.05 / 1.59 | 1.65 / 1.33 |
| Fast sites, noise | 1.99 / 1.57 | 1.93 / 1.69 |
| Fast sites, weights, 8% dropouts | 3.58 / 2.02 | 1.98 / 1.52 |
| Slow sites and a fast disk, weights | 1.67 / 1.03 | 1.37 / 1.09 |
| Many slow sites, weights | 3.36 / 1.55 | 2.23 / 1.21, and 1.95 / 1.15 with the final policy |

Rebasing is the default. `--spool-policy all` is the chained design with a full spool.

## What failed

- **The first estimate of the disk's load was half too low.** Summaries, every pass's sum and the replicas saturate production's small disk. An
  aggregator now joins the passes up to a checkpoint in rounds of 16 groups or more: 1.56 to 1.50.
- **Rebasing whenever the ingress had room.** Each drop discarded those sums, and the disk traffic made more room: 1.70 against 1.59.
- **A masked fraction measured for each segment.** An unmeasured segment inherited a high value, never ran ahead, and so was never measured.
  One factor for the round replaced it.
- **Counting waiting rows toward a window's growth.** Segments behind a slow one took all the memory.
- **Urgent passes that used up the sender limit** while their upstream had no credit: a deadlock, found by the scheduler's tests.
  The first unfinished pass now always has credit, and urgency passes upstream.
