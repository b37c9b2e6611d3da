# The start and the tail of a period

**Decision:** an aggregator [resends during the site timeout](../docs/scheduling.md#resending-before-a-drop). The download order stays as it is.

## Problem

[time-table.md](time-table.md) found the ingress empty for the first 13% of `production-rate`'s period, and nearly empty for the last 15%.

Unless noted, figures are **simulated** periods at full length: 1,800 sites x 1,875 MB of weights with their faults, 2 aggregators of 2.9 GB/s with ample CPU,
48 GB of disk at 500 MB/s, and no compression. The simulator shortens such a round fourfold, which changed one run from 1,004 to 999 s. One seed's result moves by about 15 s
with any change, so means of six seeds that differ by under 10 s decide nothing.

| Part of 907 s | Seconds | Cause |
|---|---|---|
| Start | 150 | No segment is complete before its slowest site has downloaded (88 s) and its last one is ready (up to 60 s more) |
| New bytes | 576 | The ingress |
| Resends | 77 | Half for the 18 dropouts' segments, and half for masked lanes. The first 128 sites cause half of the masks |
| Tail | 104 | The last dropout stalls about 33 s before the other work ends. A timeout of 30 s follows, and a resend of 88 s at its segment's slowest site |

With compression in both directions the same period takes 675 s (three seeds), because the start and the tail shrink with the slowest sites' bytes too.
That is eight times the gain of everything below.

## The start cannot be halved

A fluid model of the downloads, the ready times and segments that advance with their slowest site gives the time that the ingress loses in the first 330 s. It has four to eight seeds.

| Download order | Sites in a group; in a segment | Seconds lost |
|---|---|---|
| As it is | 32; 16 | 147 |
| 18 variants: other progress weights, leads for slow sites, and numbers of sites that start together | 32; 16 | 146 to 182 |
| As it is | 16; 16 | 142 |
| | 8; 8 | 132 |
| | 1; 1, which no disk could summarize | 87 |
| The 320 sites of the groups whose slowest sites are fastest go first, whatever their IDs | 32; 16 | 137 |
| | 16; 16 | 127 |

The loss is the latency of the pipeline, and not a matter of order: half a mean download, the latest of 16 or 32 ready times, and half an upload at the slowest site's rate.
The last two rows would hold 20 summaries, or 14 GB, for the whole round, and were not built. Logging inputs during the start could gain what the disk takes by then, about 15 s.

## The tail

| Change | Period, six seeds | Sent |
|---|---|---|
| None | 907 s | 1.133 |
| Suspects, once the stall has lasted as long as the unsealed rows took | 885 s | 1.138 |
| Suspects at once, while less than half a resend's time remains | 880 s | 1.139 |
| Suspects at once, from 1.2 times a resend's time | 895 s | 1.166 |
| Without suspects: passes are urgent at 1.1 instead of 0.7 of the remaining time | 911 s | 1.135 |
| The same, and a sender limit of 1.2 instead of 1.5 times the count that fills the ingress | 917 s | 1.133 |
| Without suspects: rebasing while 1.5 drops are expected | 911 s | 1.142 |
| Without suspects: segments of 11 sites | 939 s | 1.125 |
| With suspects: segments of 11 among the first 512 sites, and urgency at 1.0 | 882 s, against 883 s | 1.132, against 1.140 |

**Fewer senders do not shorten the tail**, which was the first guess. If the last segments end one after another, the last dropout stalls just as late
relative to the other work, and its resend still ends last.

Four of five stalls are restarts, whose early resend is wasted. In `many-slow`, suspects beside a log with space sent 1.21 instead of 1.17 and gained nothing,
so they apply only where the log takes no inputs.

The first rule made suspects of sites that were only slow: 128 sites at 100 KB/s without a spool took 241 instead of 171 s, and sent 2.38 instead of 1.44. A stall must now
exceed the recent silences that ended. The table above predates that condition.

| Design | Outcome |
|---|---|
| The other sites resend into the log, as they do on a large disk | Needs space and disk time for inputs. A segment advances row by row with its slowest site, so a logged range saves little unless that site keeps logging |
| A second summary of the segment without the site | Nothing for the first segments or for small rounds, which have no summaries |
| **The chain without the site** | Sums are named by their sites, so no message and no safety rule changes. Unsealed sums are discarded at each switch |
| The leader names the suspects | Needs a new field, and only the aggregator knows whether its ingress and its disk have capacity |

| Other workloads with faults, seconds | Without suspects | With the first rule | Seeds |
|---|---|---|---|
| The period with 32 GB of disk | 970 | 943 | 4 |
| `consortium`, whose bound is 108 | 265 | 244 | 1 |
| The `production-fast` replica with 8% dropouts, whose bound is 134 | 241 | 238 | 3 |

### Real processes

`bench --workload production-rate --update-size 192MB --disk-limit 4915MB --seed 9127` has a tenth of the length and stands for 48 GB of disk. The builds alternated on an idle
machine with 32 AMD EPYC cores, on loopback. The later one has the first rule **and a cheaper receiver**, which were not timed separately. All results were verified.

| | 81d8a5fc | Later |
|---|---|---|
| Period | 111.2, 109.5, 104.2 s | 96.3, 98.4, 97.2 s |
| Sent | 1.23, 1.18, 1.14 | 1.18, 1.16, 1.14 |
| Samples of 6 s at the end with under half the ingress, in one run | 2 | 1 |

The site timeout of such a run counts twice as much as at full length, and so does this gain.

## Limits that change nothing

Simulated periods of weights at bec95aa5, with compression, `plan`'s CPU costs and 48 GB of disk, for three seeds:

| Change | Seconds |
|---|---|
| None | 796, 822, 810 |
| A sender limit of at most 400; 300; 240 | 793, 826, 808; 810, 819, 828; 800, 819, 834 |
| Passes are urgent at 0.5; at 1.0 of the remaining time | 796, 822, 810; 796, 822, 810 |
| Rebasing while 0.25; 1.0 drops are expected | 794, 821, 816; 798, 818, 815 |

In the timeline of a tenth of the length, the cores are 93 to 100% busy from 15 to 75 s of 85, and a CPU-bound aggregator has no urgent passes. Its ingress is empty for the first 10 s, although the
first site offers within 5 s, because a segment needs all of its sites: that is [the pipeline's latency](#the-start-cannot-be-halved), and no timer.

## A small disk

With 32 GB the period takes 943 s and sends 1.21, against 880 s and 1.14 with 48 GB. The sums of passes that begin their rebases evict the last pass's summaries whole. Passes without
space for summaries then follow the chain, and each earlier drop discards their rows. Counting three summaries' space for each unstarted sum row avoids no resend: it sent 1.26,
because more passes followed.

With 8% dropouts, stalls lower the estimate of a sender's rate for good, 1,100 sites send where 330 fill the ingress, and the last 55 s only rebase at the disk's limit. Letting
the estimate return to its peak while the ingress is full gave 219, 239 and 238 s against 239, 234 and 242 s, and lost 1% on the small disk. It was not kept.

## Masks of deltas

Deltas send 1.31. In NumPy, 13.5% of their lanes cross a power of two within a segment. The rest of the 22% that are masked are wrong guesses of the upstream,
because segments reach a row out of order.

| Segments reach a row within this many of their turn | 0 | 4 | 8 | 16 | 26 |
|---|---|---|---|---|---|
| Masked lanes of deltas | 13.8% | 16.0% | 18.7% | 21.2% | 23.3% |
| Of weights | 7.2% | 7.3% | 7.4% | 7.6% | 7.7% |

| Change, each with the previous ones | Period with deltas and a large disk, three seeds | Sent |
|---|---|---|
| None | 997 s | 1.305 |
| Suspects | 978 s | 1.310 |
| A resent row is not merged into the estimate again | 977 s | 1.309 |
| Segments are admitted one at a time instead of by pass | 974 s | 1.303 |
| Segments of 11 among the first 512 sites | 971 s | 1.295 |

Only the first was kept. Restarts and dropouts reorder the segments however they start.

## Untried

- Logging every third row of the slowest third of the last segments' sites would shorten the last resend from 88 to 60 s, for 19 inputs' space.
- A summary could cover the neighbouring binade for lanes whose guess is near an edge, which would remove most wrong guesses: 8% of the ingress for deltas.
- Within a binade, only ties depend on the order, so a summary could take any sites of a group, such as the fast ones. On paper, its larger masks cost half of what the start would gain.
- Evicting summaries by slice, whose checksums are separate, instead of by segment.
- The first unaccepted pass shares a full ingress equally with all others, although only its end frees disk space.
- `consortium`'s log holds the leading rows of all sites, so the ingress idles while a resend reads them. All rows of some sites would avoid that.
