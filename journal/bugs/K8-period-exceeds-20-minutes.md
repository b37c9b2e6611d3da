# K8: the predicted period exceeds 20 minutes

**Found by** the benchmarks of 0.3.0.

**Symptom.** `plan --workload production-slow --faults` predicted 24.5 minutes on 4 cores, and 25.3 with 0.4.0. The only full-length run, on a tenth of the disk, took 43.8.

**The difference between the releases** comes from the [empty checkpoints of H5](H5-empty-checkpoint-groups.md). Without them, 0.4.0 predicts exactly the period of 0.3.0 for
the default seed. That seed overstates their cost:

| Seed | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| 0.3.0 | 1,469 s | 1,480 s | 1,461 s | 1,474 s |
| 0.4.0 | 1,517 s | 1,497 s | 1,477 s | 1,478 s |
| 0.4.0 without empty checkpoints | 1,469 s | 1,487 s | | |

They stay, because an admitted round can overflow its disks without them.

**Open.** No speed work was attempted. The links alone need 16.0 minutes. `plan` predicts these periods for the default seed, without training:

| Change | Minutes |
|---|---|
| None | 25.3 |
| 5 cores on each aggregator | 22.0 |
| 6 cores | 20.4 |
| 8 cores | 17.0 |
| Twice the site uplinks | 20.2 |

So 20 minutes need about 7 cores, or 40% less CPU time for each byte, and disks that hold the summaries. None of these has run at full size.
That table predates the hashing of [K16](K16-colliding-checksums.md), with which `plan` predicts 28.4 minutes on 4 cores, 22.0 on 6 and 18.5 on 8. With the costs of 0.7.0 it predicts 23.5 minutes on 4 cores.

**Test.** `test_predicted_period_of_the_design_target_is_at_most_20_minutes`, an expected failure.
