# Summaries on a small or slow disk

## Problem

[time-table.md](time-table.md) found two losses in `production-rate`. With 48 GB of disk the aggregators waited 48% of the time for sites, with an idle and mostly empty disk.
With a large disk they waited 36% of the time for it.

**The small disk had no space for summaries at the start of a round.** In units of one sum (0.94 GB), 48 GB are 51:

| Claim | Sums |
|---|---|
| The published model and its replica | 2 |
| Kept free for a lost aggregator's share | 7 |
| The leader's reserve for replicas of later checkpoints | 12 |
| The fold's reserve for all later passes, which counts those replicas again | About 31 |
| Left for summaries, of 1.25 each | None, until checkpoints were accepted |

The table is computed from the rules. A round keeps 25 to 55 segments' summaries at once, and without them each drop repeats all passes in flight.
The simulator gives the fold the leader's two reserves too, so `plan` showed little of this: 18.3 against 16.1 minutes for the upload.

## Changes

| Change | Rule |
|---|---|
| Space | Summaries take what is free now, less the space of the accepted and the next checkpoint. The aggregator measures that at each tick. They are evicted once half of that headroom is used |
| Compression | The block codec's byte planes, after a rotation that puts the increment's 16 uniform bits in two planes of their own. A summary that then exceeds one block stays as it is. Log pages are a sixteenth of a block, 4 KiB at least |
| Order | A pass makes summaries only while all those that earlier passes still lack would fit |
| File reuse | A new file of the log overwrites a discarded one, with a new key |

Inputs keep the old rule, because the leader relies on `is_spooling`. If a sum still finds no space, the log is discarded for the rest of the round, as before.

## Real processes

`bench --workload production-rate --seed 9127 --update-size 112MB`, and with `--disk-limit 2867MB`, which stands for 48 GB. The builds alternated on an idle machine with 32 AMD EPYC cores,
on loopback, with one disk for both aggregators. All results were verified. The first pair's host was short of CPU.

| | Large disk, 3884d46 | fc64153 | Small disk, 3884d46 | fc64153 |
|---|---|---|---|---|
| Period in seconds; the bound is 35.8 | 91.0, 77.8, 73.8 | 81.7, 71.3, 71.1 | 119.5, 139.7 | 84.7, 76.3 |
| Sent | 1.14 to 1.16 | 1.14 to 1.15 | 1.58, 1.51 | 1.17, 1.23 |
| Written | 0.104 | 0.069 | 0.059 | 0.071 |
| Time waiting for sites | 19, 11, 7% | 11, 7, 7% | 42, 53% | 20, 14% |
| Time waiting for the disk | 17, 9, 13% | 17, 8, 8% | 0% | 4, 1% |
| Aggregator CPU-seconds | 495, 417, 415 | 468, 427, 427 | 489, 461 | 492, 458 |

The large disk is faster in each pair, but the ranges overlap. These runs have 6% of the full length, which flatters the write queue and makes the site timeout of 6 s count three times as much.
No run had the full length.

## What each gains

**Simulated** uploads at full length, with one seed: 1,800 sites x 1,875 MB of weights, 2 aggregators of 2.9 GB/s with 6 cores, 20 dropouts, 4% restarts, a disk of 500 MB/s.
The ingress alone needs 576 s, and the last site is ready after 60 s. Runs that differ only in their random draws differ by about 2%.

| Disk | Build | Seconds | Sent | Written |
|---|---|---|---|---|
| 46 GB | Before, with the leader's 19 GB subtracted | 2,210 | 1.39 | 0.061 |
| | Space | 982 | 1.33 | 0.112 |
| | Space and compression | 804 | 1.17 | 0.072 |
| | Space, compression and order | 786 | 1.16 | 0.072 |
| 25 GB | Space and compression | 1,043 | 1.40 | 0.076 |
| | Space, compression and order | 976 | 1.34 | 0.070 |
| 120 GB | Space | 829 | 1.17 | 0.105 |
| | Space and compression | 804 | 1.17 | 0.072 |
| 120 GB at 300 MB/s | Space | 1,174 | 1.16 | 0.105 |
| | Space and compression | 858 | 1.16 | 0.071 |

Simulated blocks have 16 lanes and do not compress, so the simulator scales summaries by 0.6 for weights and by 0.8 for deltas. Those factors are these sizes of blocks of 32,768 lanes, plus padding:

| Bytes a lane, by the segment's index | 8 | 28 | 56 | 84 | 111 | Encoding; decoding of segment 56 |
|---|---|---|---|---|---|---|
| Weights | 3.03 | 2.84 | 2.84 | 2.72 | 2.67 | 79; 31 µs |
| Deltas | 3.98 | 3.72 | 3.71 | 3.48 | 3.20 | 107; 48 µs |
| Noise | 4.08 | 4.09 | 4.10 | 4.13 | 3.95 | 132; 62 µs |

The times are the best of 200 with AVX-512. A summary covers 2 MiB of float32 inputs, so weights cost 0.05 CPU-seconds more for each GB, also on a fast disk.

File reuse was measured only with direct I/O on one file of 384 MiB, on a busy virtual machine with ext4. The simulator does not model it.

| Writes of 1 MiB | MB/s, two runs |
|---|---|
| Appending, 1 at a time; 3, as the log does; 12 | 399, 763; 734, 741; 693, 565 |
| Appending 4 MiB, 3 at a time | 732, 464 |
| After `fallocate`, 3 at a time | 1,009, 825 |
| Overwriting, 3 at a time | 1,469, 1,291 |

Deleting the file took another 0.13 s. Random reads of 80 KiB reached 85% of the rate of 1 MiB reads, so neither larger nor more concurrent operations would help.

## Other workloads

Seconds from the upload to the commit in `plan --faults --timeline --round-only`, with seeds 0 and 1.

| Workload | 0.6.0 | Now |
|---|---|---|
| `production-fast --replica` | 207, 208 | 174, 167 |
| `production-slow` | 1,446, 1,359 | 1,423, 1,354 |
| `many-slow` | 333, 323 | 324, 313 |
| `regions` | 77, 70 | 76, 69 |
| `consortium` | 270, 275 | 265, 276 |

## What did not help

All are simulated as above, with space and compression.

- **Segments of 32 sites** on the disk of 300 MB/s: 850 against 858 s. They write 0.047 and send 1.26, so they would pay only on a slower disk.
- **No summaries of rows that follow the sum while the write queue is full:** the same round to the millisecond. After the first drop, nearly all summaries are those of rows that run ahead.
- **Rebasing while 1.2 drops are expected:** 794 against 804 s.

A wrong guess was that the reserve for a lost aggregator took most of the small disk. It was a seventh.

## Segments of 32 for float32 deltas

**Decision:** segments have 32 sites if the first offer declares deltas, and the disk cannot hold the uncompressed summaries of all segments of 16.

One build of bec95aa5 with a temporary switch, in alternating runs of `production-rate --update-size 192MB --seed 9127 --values deltas` on the idle EPYC, two each, all verified:

| Sites in a segment | Period, s | Aggregators' CPU, s | Sent | Written |
|---|---|---|---|---|
| 16 | 102.3, 105.7 | 663, 658 | 1.33, 1.32 | 0.081 |
| **32** | **97.4, 95.1** | 604, 596 | 1.40, 1.39 | 0.055 |

The following periods are **simulated** at full length, in seconds, one figure for each seed. The model did not yet [charge a summary's CPU time](simulator.md#the-cost-of-a-summary),
so it understates the gain: it gave 93.0 and 94.0 s for the two rows above.

| Workload | Disk | 16 | 32 | Chosen |
|---|---|---|---|---|
| `production-rate`, deltas | 32 GB | 952, 978 | 933, 937 | 32 |
| | 48 GB | 908, 921, 931 | 915, 910, 911 | 32 |
| `production-fast --faults`, deltas | 120 GB | 915, 928 | 918, 941 | 32 |
| | 240 GB | 906, 931 | 978, 978 | 16 |
| The same with `--spool-limit 0B` | 240 GB | | 926, 946 | |
| `production-slow --faults`, deltas | 2 TB | 1,320, 1,350 | 1,437, 1,424 | 16 |
| `production-rate`, weights | 48 GB | 796, 822, 810 | 859, 842, 884 | 16 |

The first rule was that of narrow rounds: long segments unless the disk holds all inputs. It lost 6% with 240 GB, because the space that the summaries no longer reserved went to inputs,
on a disk of 0.5 GB/s. Weights send 1.24 instead of 1.14 with long segments; they were not timed on real processes beside a control.

| Mixed sizes, `production-rate` with 48 GB and 57 groups | Seconds |
|---|---|
| Deltas: 32, but 16 in the first 8 groups; in the last 8; in the first 16 and the last 4 | 913, 882, 945; 887, 908, 907; 914, 894, 917 |
| Weights: 32, but 16 in the first 24 and the last 8 groups | 820, 823, 817 |
| Weights: 16, but 32 in the last 8 groups; in the last 20 | 831, 815, 823; 826, 811, 863 |
| Weights: 16, but 8 in the last 6 groups | 886, 855, 887 |

None beats the better uniform size by more than the seeds differ.

## Untried

- **Too many sites send,** although [a lower limit gains nothing](start-and-tail.md#limits-that-change-nothing). 500 to 880 did in these runs, where 300 fill the ingress. That doubles the summaries in flight, and the last four passes end together: their rebases take the last 70 s at the disk's limit.
- Summaries stay until their checkpoint is accepted, although a sealed pass behind sealed passes rarely needs them.
- Eviction discards a checkpoint's summaries whole, because their checksums cover whole slices.
- Noise misses the one-block limit by 0.1 bytes a lane. Compression could also be skipped on a disk that has both time and space.
- The simulator could subtract the leader's reserves, which would matter for inputs.
- The log's AES-CTR has no vector implementation in AWS-LC. AES-GCM without its tag is the same keystream.
