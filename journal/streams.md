# Per-site streams and one log

## Problem

In 0.2.0 a segment's sites got credit for the same rows together, so each row waited for its slowest packet. Blocks had to shrink until 1,800 sites could hold
one each, and each block was a message, a wake-up and a disk operation. The policy had spread over the windows, the prefetcher and the spool.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| Credit | A window for each site, granted in runs of blocks | A lost packet delays one site's window, and one message covers up to 256 KiB |
| When a block is added | When its segment's row is complete | Adding each site's block on arrival was rejected: a running summary needs 16 bytes a lane, as much as 8 BF16 inputs, and must still take the sites in order |
| The disk | One append-only log in extents of 1 MiB, for inputs and summaries | A block for each operation used up the disk's operations before its bandwidth |
| The log's index | 4 bytes for each entry | Runs of 12 bytes were larger, because slow sites interleave single blocks |
| The block size | From the memory limit alone | Runs amortize small blocks, so the site count no longer matters |
| Summary verification | One checksum for each segment and slice, compared at the seal | Entries stay whole pages |
| Deadlock | Each stage leaves the memory that one row needs in all later stages | It replaces the priorities between kinds of request |
| Masks | Only from at least 8 sites, none with more than an eighth of the weight | With one upstream site, a mask reveals where that site's values are near a power of two |

## Ablations

These are **simulated**: the replicas with faults, seed 0, 2% loss on a congested link, one run each. Differences below 3% are noise.
[performance.md](../docs/performance.md) has the real processes.

| Without | Workload | With | Without |
|---|---|---|---|
| Several masks in one round trip | `many-slow` period | 490 s | 527 s |
| Window slack in proportion to the round trip | `many-slow` upload without faults, over its bound | 1.15 | 1.31 |
| The same | `regions` upload without faults, over its bound | 1.09 | 1.16 |
| Slow sites download early enough to upload | `many-slow` period | 490 s | 521 s |
| Logging inputs whose resend would delay the commit | `production-slow` period | 243 s | 289 s |
| Running ahead behind a pass that is being rebased | `production-fast` upload, over its bound | 1.51 | 1.59 |

Memory limits `production-fast`: half as many buffers again shortened its period from 212 s to 190 s.

## On separate machines

The simulator had no loss on the egress and no CPU contention, and the first real runs were slower than 0.2.0's. Each row adds one change, and has one run
of the `production-fast` period with faults, seed 0.

| Build | Period | What limited it |
|---|---|---|
| 0.2.0 | 224 s | |
| Streams | 264 s | The sender limit stayed low because the capacity was unknown, and the leader then moved 12 slices between equal aggregators |
| The egress capacity as the first estimate, and no moves before most offers | Over 226 s, stopped | Unpaced downloads lost about 15% of the egress packets, credit included. One stall among 128 sites stopped the first pass |
| A send window for downloads, and small first passes | 211 s | 40 s until the first groups are complete, and 35 s at the end for late dropouts and for reading summaries |

`regions` took 1.31 times its bound while near sites filled the link ahead of their segments, and 1.22 once they yield to the distant ones.
A CPU-bound round of 1,800 sites took 27 to 57 s while it logged inputs against dropouts, and 10 to 15 s without.

## What failed

- **Evicting whole sites from a full log.** Every file has entries of all senders, so nearly all inputs went before one file was free. The newest file now goes first.
- **The simulator's single queue for a site's uplink.** With larger windows a handshake waited behind other connections' unsent blocks, and a scenario dropped a healthy site.
  The model now lets a handshake pass them. No test of real processes checks that assumption.
- **Counting a thread that waits for a core as saturated.** On machines that were about 70% busy, that turned the spool off, and the `production-slow` period
  rose from 221 s to 294 s. Such a wait now only prevents logging against dropouts, until the first drop.
- **Raising the sender rate's estimate while the ingress is full**, to admit fewer sites: 204 s against 211 s in one real run that also had a faster start, but 4 to 19% slower in every simulated workload.
- **Three times the window for the first 80 sites:** no gain on `production-fast`, and 4% slower on `production-slow`.
- **A sender limit that doubles after each shortfall**, and one that drains the ingress to measure the sender rate. Both admitted too many sites, whose windows
  fell to one block: 1.8 to 2.1 times the bound on `production-fast`, against 1.5.
- **Larger windows for earlier passes:** 207 s against 212 s on `production-fast`, but 549 s against 490 s on `many-slow`.
- **Treating a disk as slow for 30 times its longest write.** One pause turned the spool off for the round. The factor now starts at 8 and doubles.
- **Rebasing while up to 1.2 drops are expected:** faster with many slow sites, but 235 s against 218 s on `production-fast`.
