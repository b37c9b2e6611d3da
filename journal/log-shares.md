# Dividing the log among the slowest sites

**Decision: adopted at the second attempt**, with files for each checkpoint, and without shares on a slow or small disk.

## Problem

`plan --timeline`, and a dump of the grants, showed four losses.

- In a `many-slow` period, the fastest sites fill the log in the first 130 s. A drop at 385 s then costs 105 s, because the slowest site of its segment resends everything.
- Every file had entries of all senders, so finished segments freed no space. The log stayed full when the last sites stalled.
- In a `production-slow` round, masked lanes got the transit memory that blocks were not using. Once they had it all, no block could be requested:
  slow sites of the second pass sent nothing for 20 s, and all later rebases waited for them.
- In `production-fast`, only about 40% of the buffers held data while the windows limited the ingress to 90%.

## Rules, and what each gains

These are **simulated** seconds with faults, as the mean of two seeds unless noted. Each pair comes from one development build, and the builds differ between rows.
One run varies by about 3%. The production rows are replicas, with disks of 26 and 260 MB/s, which stand for disks that have their rate in each direction.

| Rule | Workload | Without | With |
|---|---|---|---|
| Shares: all sites would need the same time for the blocks that the log lacks | `many-slow` period | 476 | 446 |
| Urgent sites log beyond their shares | `many-slow` period | 495 | 463 |
| A stalled segment's other sites resend into the log before the drop | `many-slow` period | 459 | 446 |
| Files for each checkpoint | `many-slow` period, seed 0 | 473 | 439 |
| Masked lanes leave transit memory for each sender, and logged rows do not count toward urgency | `production-slow` round, seed 0 | 200 | 189 |
| A pass with an urgent site is urgent | `production-slow` round, seed 1 | 190 to 224 in different builds | 189 |
| No inputs on a disk with less than one for each segment | `production-fast` period at 16 MB/s | 220 | 212 |
| The same | Its written bytes for each accepted byte | 0.13 | 0.10 |
| The spare buffers are 1/32 instead of 1/8 | `production-fast` period | 189 | 185 |
| The ingress counts as full from 91% instead of 83% (88% was adopted) | `production-fast` period | 189 | 184 |
| With both, windows get 85% of the buffers instead of 75% | `production-fast` period | 184 | 179 |

Early resends wait for a round's first drop. Without that condition, a `many-slow` round without faults resent 1% of its bytes.

## Real processes

Periods on 2 aggregators with site faults and delayed packets, against `6bc17d5`. Each seed had one virtual machine of 8 cores for all nodes and sites, and ran each build once.
The new build lacked `43d162b` and `517b28c`.

| Workload | Seed | Before | After |
|---|---|---|---|
| 1,500 sites x 6.25 MB at 1.25 to 6.25 Mbit/s; 600 Mbit/s and 1.25 GB of disk for each aggregator | 0, 1 | 145, 139 s | 126, 131 s |
| 1,800 sites x 8 MB at 5 to 20 Mbit/s; 742 Mbit/s and 1 GB each, 34 MiB/s for both disks | 0, 1, 2 | 104, 153, 115 s | 140, 132, 110 s |

The second row shows nothing about the period. Its machines were short of CPU, and each period is nearly proportional to the sites' CPU time, which varied from 432 to 754 s.
Its written bytes for each accepted byte fell from 0.13 to 0.17 to about 0.105.

## What failed

- **Shares on a slow disk** (`1dc22a9`, reverted by `dec72d0`): `production-fast` took 3 to 12% longer. Every segment then starts with rows that wait for reads, and holds memory meanwhile.
- **Requesting logged blocks again while reads are slow:** 190 s on `production-fast`, against 179 s without any inputs.
- **Holding back leading sites while the disk is saturated:** five of six pairs of real runs differed by under 3%.
- **Letting urgent sites send into the log beside their windows:** up to 4% faster with slow sites, but 417 s against 269 s on `consortium`, and 208 s against 181 s on `production-fast`.
- **Larger windows for urgent sites, or for those with more unsent blocks:** no gain.
- **Windows of 100% or 130% of the buffers**, with the old spare buffers: 201 and 253 s on `production-fast`. **Grants of a quarter window:** 194 s against 188 s.
- **Segments of 11 or 32 sites:** 199 and 213 s against 189 s. **A shorter write queue:** 199 s.

## Memory that was not lent

Half as many buffers again gave `production-fast` 177 s against 189 s, and needed no more transit memory. Three sources were considered, and none was built.

| Source | Obstacle |
|---|---|
| Idle download and connection memory | Pools and the allocator never shrink, so only socket memory can be returned. Slow readers may need all of theirs during a period |
| The buffer of a block that is only requested | Each connection may hold a buffer while the rest of its block is in the socket. That leaves a gain of about a quarter, for a pool that shrinks |
| Transit memory | 30% more buffers with 30% less transit memory took 196 s |

## What remains

`consortium` did not change: its disk is full when the site stalls, and its resend is limited by the ingress. Keeping the sum of the sites before the dropped one would need smaller passes.
`production-slow`'s period is within a few percent of its slowest site's download, ready time and upload, and a disk ten times as fast does not shorten it.
