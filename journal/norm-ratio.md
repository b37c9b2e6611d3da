# Refusing a diverged update by default

**Problem.** One update of 1e12 among values of 10 committed with exit code 0 ([N250](bugs/N250-diverged-update-commits.md)). A ratio to the median needs no knowledge
of the model, but the median is known only at the cutoff. By then a large round has accepted most of its sites, and an acceptance cannot be undone.

The rejected options were rejected by reasoning, and none was built.

## When to decide

| Option | Outcome |
|---|---|
| At the cutoff | No checkpoint is accepted before it, and the disks hold only one unaccepted checkpoint, so uploads would wait |
| At each offer, by the offers so far | A diverged site that offers first is its own median |
| By the previous round's median | It fails in the first round, and refuses every site after a change of scale |
| By bounds: the medians if all undecided sites offered 0, or infinity | Exact in any order. But nothing is accepted until half of the sites have offered, which stalls a round of 1,800 whose downloads, training and uploads overlap |
| By the running median, from 100 offers on | No stall. With 90 sites of an old scale before 110 of a new one, about 80 correct sites are dropped |
| **Bounds, and the running median from 50 offers on while at most a tenth are outliers** | A default checkpoint has at least 56 sites, so it waits for no later offer. In the example above 10 sites are dropped, and the rest wait for the bounds |

The first version had no other exception. It failed the process tests in which `--pass-size 1` lets two of four or six sites be accepted and go offline before the others
offer, which is documented use. So a smaller sample counts too, if it has two offers or more and none is an outlier to its median or to the previous round's. That gives up one case:
a first round with a small `--pass-size`, whose first checkpoint has only sites that diverged alike.

The state machine decides, and `accept` checks the same bounds, so a change of leader loses nothing.

## Other choices

| Question | Chosen | Why |
|---|---|---|
| Refuse the offer or drop the member | Drop | A refused site stays undecided, and holds every later checkpoint until the cutoff. An early site is already a member, so a refusal would also make the outcome depend on the order |
| Dropped members | Count toward the median | Otherwise a drop moves the median and causes the next |
| An even count | The previous round's median, clamped to the two middle norms | The lower one calls a correct site diverged beside a tiny delta. The upper one lets one of two sites diverge |
| Norms of 0 | Left out | A majority of unchanged sites would make every trained one infinitely large |
| When the model's norm applies | Only after a publish or with a base | A cluster without either may average gradients, whose scale can fall tenfold in a round |
| The norm of a mean | The median of its accepted norms | Sites that trained from one base have nearly parallel weights. The true norm needs another pass over the result. The estimate is too high for the mean of about 100 or more independent initializations, whose sites must then declare weights |
| A delta that the model's norm shows | Refused at the offer | It must not count toward the median, or a majority of deltas would make the correct sites outliers |

## Cost

At first each entry of a live round selected the median again and compared every member with it, which is quadratic in the sites. The round now keeps its members sorted by norm.
An entry reads the median by index and visits only the norms beyond the two thresholds, to which it applies the same comparison as before. A seeded test compares that with a scan of all members.

These are the times of all offers of a round in `measure_the_offers_of_a_large_round`: three alternating runs in the test profile, on a machine with about three runnable threads for each core.

| Offers | Without the ratio | Selection at each entry | Sorted | Sorted, 1% outliers | Sorted, 5% outliers |
|---|---|---|---|---|---|
| 1,800 | 2 to 3 ms | 73 to 89 ms | 3 to 8 ms | 4 to 7 ms | 13 to 17 ms |
| 10,000 | 11 to 27 ms | 1,890 to 2,460 ms | 32 to 61 ms | 115 to 187 ms | 455 to 633 ms |

Two terms still grow faster than the sites: an insertion moves 16 bytes for each larger norm, and each entry visits every outlier, dropped ones too.
Storing only the smallest and the largest norm was the first idea, and was not built: one diverged site would have brought back the whole cost.
