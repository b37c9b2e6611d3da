# 0.7.0 on 128 separate aggregators

An independent test, by a model. [Placement](bounded-placement.md) and bugs/N840 to N845 have the fixes.

**Question.** With 1,800 sites x 2 GB on 128 aggregators capped at 256 MB, does 0.7.0 (3ed63ea9) commit the exact result, keep its healthy sites and hold the cap?
Where does a period's time go, and what does the power loss of a zone and the leader cost at peak traffic? On 32 cores, 128 aggregators starve one another and share a disk.

**Answer.** Both finished rounds were exact, kept all 1,782 healthy sites, and peaked at 187 MB. But they took over three times their limit, and the round
after the first one would have taken over an hour.

## Method

| Machines | Each |
|---|---|
| 128 aggregators in 3 failure domains | 2 cores, 781 Mbit/s, a disk of 76 MiB/s, `disk_limit` 6 GB, 32 of 4,096 slices |
| 3 coordinators | 4 cores, 781 Mbit/s |
| 118 shares of `bench`, and one that verifies | 2 cores; 38, 52 and 28 of them at 40, 100 and 250 ms |

Sites have 100 to 300 Mbit/s and skewed weights, and are ready over 90 s. 1% drop out, and 4% restart for 18 s. The site timeout is 45 s.
Each figure is one run, with synthetic sites, BBR and an MTU of 60,000. The links are tunnels that take about 0.4 cores, and two machines that were inspected lost 28% of their time to other tenants.
So the machines are unequal, as real ones are.

| Run | Options | Machine faults |
|---|---|---|
| A, a period | `--values weights --training-time 0s --cutoff 900s --deadline 1500s` | None |
| B, the next round | `--values deltas --cutoff 150s --deadline 1300s` | None |
| C, on a new cluster | As B | At 239 s, with half folded, 42 aggregators and the leader lose power for 60 s |

## Where the time goes

The limit of C is 3.56 TB over the total ingress of 12.5 GB/s. A's adds the fastest site's download, and ignores that sites are ready up to 90 s after theirs. Faults relax neither.

| | A | C |
|---|---|---|
| Time; limit; ratio | **1,062 s**; 339 s; 3.1 | **1,032 s**; 285 s; 3.6 |
| **Seconds until 50%, 90% and all of the sites have** | | |
| Downloaded | 214, 328, 373 | |
| Offered | 262, 381, 441 | 44, 80, 90 |
| Been accepted; the first acceptance | 902, 1,045, 1,062; 880 | 1,019, 1,030, 1,032; 687 |
| **Seconds until 50%, 90% and all of the owners have** | | |
| Reported 95% of their work | 601, 631, 1,026 | 509, 559, 752 |
| Finished | 732, 732, 1,062 | 843, 884, 1,032 |
| The long tail | **330 s** | 148 s |
| **The ten busiest owners' time up to the 90%** | | |
| Receiving new bytes; resends | 52%; 12% | 49%; **36%** |
| Waiting for sites; for credit; for the disk | 22%; 2%; 0% | 5%; 10%; 0% |
| With nothing to add | 12% | 0% |
| **The median aggregator up to the 90%** | | |
| Cores used by shardfold; its machine's busy time, with the tunnel and other tenants; its disk's | 0.37; 70%; 13% | 0.35; 73%; 20% |
| **The whole run** | | |
| Received; of that resent; of that masked lanes | 4.10; 0.51; 0.21 TB | 5.38; 1.80; **1.54 TB** |

The sites' 50% and 90% are medians over the shares. Owners were sampled every 10 s, and their waits are those of `round explain`, which has no category for CPU time.

**Why the last was last in A: more work, on a slower machine.**

1. The `model publish` before it moved 304 slices, and excluded 4 healthy aggregators (N843).
2. During the download the leader sent up to 98 MB/s, its whole link, nearly all of it to sites (N840). It marked 66 healthy aggregators down, and 7 lost their slices.
3. With about 10 of 1,800 offers in, and rates under 1% of the links, it then rebalanced by those rates. Owners had 8 to 62 slices (N841).
4. Nothing corrected that. The owner of 62 worked alone for the last 210 s.

Even without that tail, A takes 732 s. After 287 s only 8.5% was folded, so uploads hardly overlapped the download.

**B did not finish.** The same machine now had **330 slices**, and seven machines had a third of all (N842). After 288 s it had done 4%, no slice had moved, and `status` was
`healthy`. At that rate it needed about 75 minutes, and the overtime would have ended after 43. The run was stopped.

**Why the last were last in C: a fault, and resends.** A new leader served after 4 s, and the lost slices moved after 7 s.

1. No site had been accepted, so all work on those slices was lost. A checkpoint needs every owner, and the slowest was at over 80% when the first came.
2. The 42 aggregators that returned got no slice for the remaining 730 s (N844 is the likely cause).
3. Masked lanes were 43% of the accepted bytes, where docs/scheduling.md has 22%. `status` reported 96% or more from about 540 s on, and 10 s left at 894 s (N845).

After C's commit, two of the three failure domains were destroyed. The round was still fetched whole from the third.
