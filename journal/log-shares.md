# Dividing the log among the slowest sites

**Decision: not adopted.** `1dc22a9` has the design, and `dec72d0` reverts it.

## Problem

`plan --timeline` shows two losses.

- In a `many-slow` period, the fastest sites fill the log in the first 130 s. A drop at 385 s then costs 105 s, because the slowest site of its segment resends everything.
- In a `production-slow` period, sites that are ahead of their segments keep the disk saturated from 100 to 195 s. The ingress is half idle, and the slowest sites wait for reads.

## Options

| Rule | What it does |
|---|---|
| Shares | The fold times each site's blocks, and divides the log so that all sites would need the same time for the blocks that it lacks |
| Urgent sites | A site that needs 70% of the round's remaining time logs beyond its share |
| Early resend | A stalled segment's other sites resend into the log before the drop |
| Disk feedback | A saturated disk holds back leading sites, as a full ingress does |

## Simulated

Seconds with faults, one run for each seed from 0. The production rows are replicas. Their higher disk rates stand for a disk that has its rate in each direction.
The middle column has two builds that differ in details of the shares and of the feedback; figures of the later one, `1dc22a9`, are marked with an asterisk.

| Workload | Without | All four rules | Disk feedback alone |
|---|---|---|---|
| `many-slow` period | 494, 507, 493 | 478, 442, 462 | 494, 507 |
| `production-slow` period, 260 MB/s | 233, 232 | 218, 209 | 232, 238 |
| `production-slow` period, 160 MB/s | 268 | | 252 |
| `production-fast` period, 26 MB/s | 190, 188 | 194, 196; 203\*, 195\* | 190, 186 |
| `production-fast` period, 16 MB/s | 228 | 255\* | 225 |
| `many-slow` round | 469 | 475 | 469 |
| `many-slow` round without faults, over its bound | 1.14 | 1.19\* | 1.14 |
| `consortium` round | 289, 297 | 299, 301; 310\* | 289 |

On the `many-slow` period, the rules gain only together. Without the shares it took 514, 607 and 491 s. Without the early resend it took 491, 471 and 471 s,
and without urgent sites as well 525, 482 and 473 s.

The shares cause most of the loss on `production-fast`, which took 192 and 191 s without them. The likely reason is that they keep space available for the whole round, so inputs
keep taking disk time from summaries. With them, the simulated scenario of equal aggregators also moved 7 slices, where its test allows none.

## Real processes

Disk feedback alone, against `e82c839`: periods of 1,800 sites x 8 MB with site faults, 2 aggregators at 742 Mbit/s and delayed packets. Each seed had one virtual machine
of 8 cores with a capped disk, and ran each build once. The cores were over 90% busy early in the upload, so the disk was probably not the limit.

| Site links, disk of both aggregators | Without | With |
|---|---|---|
| 1 to 10 Mbit/s, 320 MB/s | 216, 168, 188 s | 175, 166, 190 s |
| 5 to 20 Mbit/s, 36 MB/s | 133, 115, 144 s | 131, 112, 143 s |

Five of six pairs differ by under 3%. The rule also fails `outperform_both_fixed_policies_on_a_disk_near_the_ingress_rate`.

## Next

The shares divide only space. They should divide the smaller of the space and the disk time that the summaries leave, which would be almost nothing on `production-fast`.
