# A byte's way through the aggregator

## Problem

`production-rate` took 1.76 to 1.91 aggregator CPU-seconds for each accepted GB, against a target of 1.05 and a roofline of 0.51. Its period was CPU-bound for
three quarters of its length ([time-table.md](time-table.md)). [upload-hashing.md](upload-hashing.md) proposed run to completion: leave the bytes in their sockets, and add them in site order.

*Scaled runs* below had two cores for both aggregators and four for the sites, on a virtual Ice Lake whose other cores had a load average of 50 to 200. Equal runs
differ by 15%, so only counts and a function's share of its profile mean anything. The builds had thin LTO. Without it the codec and the iterators are not inlined, and the same run takes 4.1 instead of 2.5.

```sh
shardfold bench --workload production-rate --seed 9127 --sites 320 --update-size 96MB --slices 32 --max-ingress 4Gbit/s --max-egress 4Gbit/s \
  --ready-spread 3s --aggregator-cores 0-1 --site-cores 2-5 --thread-count 2 --coordinators 1 --spool-limit 0 --no-compression
```

## Run to completion was not built

| Of the blocks of five scaled runs | |
|---|---|
| Went into an exact sum | 44 to 48% |
| Only became a summary, because an earlier site was late or likely to drop out | 52 to 56% |
| Arrived after all earlier sites of their row | 22 to 24% |

A summary needs all 16 inputs of a lane before it can guess the binade, and 16 blocks exceed the L2 cache. So at most half of the blocks could be added one by one, and
only after waiting in their sockets for the slowest site, where they get as cold as in the pool. One core, in CPU-seconds per GB:

| Step | Cached | From or to memory |
|---|---|---|
| Copy in records of 16 KiB | 0.05 (2 MB of buffers) | 0.17 |
| The same with non-temporal stores | | 0.05 |
| Add 16 inputs | 0.02 (L2), 0.05 (L3) | 0.09 to 0.10, with 4, 8 or 16 streams, with or without prefetching |

With non-temporal stores, the pool costs 0.05 + 0.10 against 0.02. Half of that difference is 0.07 of 1.8, for a second path through leases, pongs, stalls and masks. Those stores were built instead.

## Kept

**One loop hashes a block and stores it past the caches** (`hashing_copy.rs`), while the pool has handed out over 16 MiB. Decoded blocks, narrow ones included, take the same way from a cached buffer.

| One core, 128 KiB blocks, two runs | CPU-seconds per GB |
|---|---|
| Copy, then XXH3, as before | 0.28, 0.35 |
| One-shot XXH3, then non-temporal stores. It needs the whole block in one read | 0.17, 0.19 |
| Non-temporal stores alone | 0.08, 0.10 |
| **Both in one AVX2 loop** | **0.09, 0.12** |
| `twox_hash`'s incremental hasher alone, in a scaled run | 0.28 |
| A portable loop that the compiler was to vectorize, without LTO | 0.3 to 0.8 |

The earlier guess that the incremental hasher was slow only without LTO was wrong. It calls a function for each 64 bytes.

**Reads wait for a batch** (`read_threshold.rs`). `SO_RCVLOWAT` is the site's outstanding credit, up to one grant, and a timer of 50 ms ends the wait. The bytes stay within the credit, whose socket memory
the budget has already. It is off while memory is scarce, while the pool fits the caches, for stripes, and for 50 ms after a ping, because a lease depends on prompt pongs.
The fold's lock was taken 52,000 times instead of 89,000, for 129,000 blocks and 72,000 masked replies. Context switches did not fall: at these rates timers cause most.

**A download's turn takes the requests that have queued behind it.** Merging them before the wait for the grant cut the turns from 47,800 to 30,700. They are now merged after it, when more have arrived, which was not counted by itself.

**The log uses AES-GCM without its tag**, since only that has vector code. It was 0.01 in a scaled run, which spools no inputs, and was not timed again.

## Result

The idle 32-core EPYC, `production-rate --update-size 192MB --disk-limit 4915MB`, three alternating runs under `perf`. The second build also has the early resends of a stalled segment, so
the period's gain belongs to both. It merged requests before the grant.

| | Before | After |
|---|---|---|
| Period, seconds | 111.2, 109.5, 104.2 | 96.3, 98.4, 97.2 |
| Aggregator CPU-seconds | 662, 655, 623 | 591, 595, 584 |
| For each accepted GB | 1.91 | **1.73** |
| Upload threads, CPU-seconds of one run: the kernel | 155 | 112 |
| Copies and XXH3 | 75 | 47 |
| AES-GCM | 75 | 73 |
| Summaries and rebases; the codec; additions | 48; 43; 35 | 54; 40; 34 |
| The allocator; the aggregator's own code; `core`; Tokio | 22; 13; 14; 11 | 24; 24; 12; 9 |

The growth of the aggregator's own code was a wait for the ordinary stores of each block's last KiB, in a scaled run's disassembly. Those lines are now prefetched, which was not timed.

Other workloads were compared only on the busy machine, three alternating runs each, where the spread hides any difference below 20%. In CPU-seconds per GB, before and after:
150 x 100 MB under 256 MB took 1.29 to 1.64 and 1.29 to 1.68, 1,800 x 6 MB took 2.24 to 2.47 and 1.92 to 2.22, and 8 x 400 MB under 8 GB took 1.00 to 1.36 and 1.04 to 1.92 (six runs).
A period of 150 sites with dropouts passed under `--enforce-memory` at 256 MB, with 126 MB resident or in sockets. Paths with real round trips were not compared: run `python bench/workloads.py OLD NEW --rows many-small few-large regions`.

**The target of 1.05 is missed.** The kernel's copy, AES-GCM, the hashing copy and the additions alone take 0.5, downloads about 0.25, and summaries with their codec 0.27. The roofline of 0.51 has no summaries,
no resends and no shared physical cores.

## Tried and dropped

| Idea | Outcome in a scaled run |
|---|---|
| Blocks of 256 KiB | The allocator and the fold's bookkeeping fell by about 0.01 each, and nothing else did |
| That, with grants of 2 MiB and a delay of 100 ms | A third fewer `epoll_wait` calls, and no less CPU time |

Blocks of 512 KiB once stalled a round. The likely cause is that `BATCH_BYTES` is then 0 blocks.

## BBR

[docs/network.md](../docs/network.md#the-cpu-cost-of-bbr) has the figures over veth, from before these changes. Receive packet steering kept each side's interrupts on its own cores. BBR added 0.2 to 0.3 to a download, where the
prototype had shown 0.4. The kernel had no `fq`.

## Untried

- **A cache of verified reference blocks.** Reading and hashing the reference is 0.35 of the 0.9 that a compressed GB costs. But a CPU-bound aggregator has about 7% of its blocks compressed, so few of a row's 16 sites would share one.
  Remembering only the checksum is unsafe: a later bad read would decode to wrong bytes, and the site would be dropped for them.
- **Less compression near the CPU limit.** It costs about 4% of the CPU time there, and saves 2% of the link. The ingress is within 10% of its limit then, so neither side clearly wins.
  The governor also spends what other changes save, which may be why small gains did not add up in CPU-seconds.
- **Another allocator**, for up to 0.05. The memory limit depends on glibc's arenas and trimming.
- **Fewer summaries.** A block that is summarized and rebased costs about 0.5 more than one that is added, and over half are.
