# Threads that follow the load

## Problem

With 64 real sites, an aggregator took 0.70 GB per CPU-second on its default 8 threads and 1.40 on one
([data-path.md](data-path.md)). The guess was that blocks cross cores, and that threads which share nothing would keep one thread's rate.

Unless noted, figures are single rounds of 64 `submit` processes x 192 MB into two aggregators of 256 MB, on idle 32-core virtual machines
(Zen 3) of a shared host. Each cell is **GB per CPU-second at GB/s**. Equal runs differ by up to 10%, and machines by 25%, so compare within one table.

## The ceiling

A throwaway C receiver had nothing but the unavoidable steps: it read 32 senders in fold order into one hot buffer, decrypted, hashed and added.
It had no frames, sums, disk or event loop. On a busy Zen 4, where the untuned sink took 1.59 and 1.81 and the tuned one 2.74:

| Threads | Blocks for each credit | Buffers | GB per CPU-second |
|---|---|---|---|
| 1 | 1, 2, 6 | 1 | 1.57, 1.96, 2.48 |
| 1 | 2 | 32, 192 | 1.96, 1.56 |
| 4 | 4 | 1 for each thread | 1.95 |

So 1.5x the untuned sink, 2.4 to 2.7, is at or above the ceiling of this design with 128 KiB blocks. On loopback a credit costs 26 us, because its
sender runs the site's receive path and wakes the site. A sink sends none.

One real thread on that machine spent 20% on sums (writes, reads, copies and their digests), 15% on AES-GCM, 11% on the kernel's receive path
and acknowledgements, 10% on its copy, 8% on credit, 8% on additions, 4% on context switches and 3% on XXH3. The fold's bookkeeping, with the
scheduler's snapshot, was 2.5%, Tokio 3% and the allocator 2%. No single item is left that would double the rate.

## Threads that share nothing, dropped

Both designs had a run queue and a buffer pool for each thread, and a thread count that followed the load.

- **By row.** An upload's task moved to the row's thread before it read a block, so a row's blocks and totals stayed on one core.
- **By segment.** A segment's 16 sites stayed on one thread, which also added their blocks.

| Design | Result |
|---|---|
| Tokio's pool with 1, 2 and 8 workers | 1.37 at 2.71, 1.12 at 4.06, 0.68 at 5.65 |
| By row, and without the threads' own pools (another machine) | 0.78 at 4.86, 0.74 at 4.71 |
| By runs of 3 rows | 0.94 at 4.27 |
| By segment, with up to 1, 2, 4 and 8 threads | 1.16 at 2.51, 0.93 at 3.65, 0.84 at 5.21, 0.68 at 5.12 |
| By segment, with sum writes started on the same threads | 0.73 at 5.66 |

The guess was wrong: at equal throughput, neither beats Tokio's pool. Every step slowed as threads were added, even AES-GCM on a
thread's own buffer (by 30 to 40%), which points to virtual cores that share physical ones. Handing sum writes to another pool probably explains the loss on one thread.

## Kept

One queue, from which only as many threads take as stay 80 to 90% busy (`aggregator/src/upload/threads.rs`). Tokio cannot change its worker
count, so `async-task` runs the tasks, and a single-threaded runtime drives their sockets.

| Change | Load | Without | With |
|---|---|---|---|
| Threads follow the load | Sites limited to 45 MB/s | 0.62 at 2.22 | 0.87 at 2.27 |
| The same | Unlimited | 0.65 at 5.34 | 0.68 at 5.48 |
| One thread for each 64 MB, not 32 ([data-path.md](data-path.md)) | Unlimited | 0.70 at 6.04 | 0.86 at 5.31 |

Unlimited loopback sites keep any number of threads busy, so there only the lower maximum saves CPU time, and it costs throughput.

Medians of three alternating runs with 256 MB updates (128 MB for limited sites). The later commit also has changes to the scheduler, the codec and the client.

| Sites | Cap | eab3fad | 54fce20 |
|---|---|---|---|
| Unlimited | 256 MB | 0.69 at 5.79 | 0.96 at 5.52 |
| Unlimited | 8 GB | 0.70 at 5.96, with 7% resent | 0.84 at 4.58 (3.95 to 5.70) |
| 45 MB/s | 256 MB | 0.73 at 2.59 | 0.99 at 2.46 |
| 45 MB/s | 8 GB | 0.84 at 2.57 | 1.00 at 2.36 |

**Open:** the last three rows lose throughput, and the cause was not isolated. The threads alone lost none with limited sites under 256 MB, and were not
timed alone under 8 GB. There a task with a large window may keep thread 0 from polling the sockets.

## Other trials

| Idea | Without | With | Why not |
|---|---|---|---|
| Utilization limits of 65 to 75%, or 93 to 97% | 0.68 | 0.69, 0.70 | Within the noise |
| Wake a thread for 4 waiting tasks, not 1 | 0.68 | 0.70 | The same |
| Sleep 0.5 ms before polling the sockets, limited sites | 1.10 | 1.08 | Nothing with loopback's large packets. Small packets were not tried |
| A window of at least 6 rows, with credit for half of it | 0.68 | 0.70, 0.71 | Too little, and nothing with limited sites |
| One pass of 64 sites, not two | 0.68 | 0.71 | The same |
| Writes of 16 rows, with a window of 5 | 0.68 | 0.70 | The same |
| 256 KiB blocks under 256 MB | 0.68 | 0.94 | The largest gain. But it halves the connections, and leaves distant sites windows of 1 or 2 rows. Caps from 258 MB have it |

A site's reused chunk buffer saved 0 to 2.8 us of a 128 KiB read, about 1% of the site's CPU time. Whole rounds did not show it (2.35 and 2.46
CPU-seconds per GB with it, 2.40 and 2.37 without), so it was removed.

## Small rounds

A round of 8 x 1 MB was 9 to 20 ms slower than in 0.1.0. The leader reports a commit only once an aggregator has stored its metadata, which took 6 to 7 ms:
1.3 to create the record's file, 0.3 to fetch it, 1.6 to sync and rename it, and 3 to replace the head. Overwriting a head of one sector, and creating the
file in advance, took the median of 11 rounds from 59.3 and 62.6 ms to 55.9 and 59.8. On another machine the result is 48.9 and 50.9 ms, against 42.4 and 43.3 for 0.1.0.
That change (6934317) was **reverted**: alternating runs showed no gain, and the fault tests found its file left on disk between rounds.
About 5 ms of that gap now precede the last byte, and their cause was not found. A third machine showed no gain: 49 ms at eab3fad, and 51 at 54fce20.

Most of such a round is its 32 slices, each with four syncs and a copy's handshake: `--slices 4` took 46 and 49 ms against 67 and 75. The default stays,
because only models of a few megabytes would gain.

## Code pages

At the 64 MB minimum, 29.5 MB of an aggregator's resident memory were file pages, from a binary of 46 MB. Most of that code belongs to other commands,
but the kernel maps long runs of the page cache at each fault.

| Change | Result |
|---|---|
| Unmap the code after start-up, also with `MADV_RANDOM` or `MADV_NOHUGEPAGE` | 2 MB less |
| Identical code folding | A binary 1.3 MB smaller; not kept |
| Unmap it, and box the nodes' futures and the control client's decoder | 7.8 MB less, and a binary 2.7 MB smaller |

A future is compiled into the crate that polls it, so the aggregator's code had been spread over the 18 MB of the command line's crate.
