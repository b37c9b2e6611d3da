# The site loop's memory

## Problem

The loop kept the base, the next download and each update as tensors in host memory: 3.0 copies of the model without staleness, and 5.1 at
staleness 2. That is 360 to 610 GB for 30 billion parameters. Each copy was allocated again in each round, and a GPU's tensors were copied whole.
[The manual](../docs/site-loop.md#memory-and-disk) has the current figures.

## Where the copies are

| Option | Outcome |
|---|---|
| Map the files, and keep NumPy or PyTorch arithmetic | Not built. A full disk would raise SIGBUS, a page fault would block the transfers' threads, and mapped pages count as resident |
| Direct I/O | Not built. Each pass would wait for the disk, also on a machine with free memory |
| Views of a storage, which the extension module reads with `pread` | Chosen. One view type serves memory, files and CUDA tensors, for transfers and for the loop's arithmetic |

A download reads its reference from the previous base's file, and no longer starts with a copy of that.

Files and memory are reused once no view refers to them. CPU-seconds for 1 GiB in writes of 256 KiB, on ext4 in a busy virtual machine, three runs:

| | New | Reused |
|---|---|---|
| File | 0.38, 0.45 and 2.63, and 0.10 to delete it | 0.25 to 0.27 |
| Memory with huge pages, one run | 2.74 | 0.16 |

The large values are probably the host's first touch of a page. Reading the cached file took 0.19, and `fsync` 0.06 to 0.10.

Reuse has one hazard. After a failed writeback, an evicted page reads as the file's earlier content, which is another round. A base is never synced, so
each read asks the kernel for the file's writeback errors. No test has a failing disk for that.

## The one copy in memory

With all copies in files, a pause at staleness 1 reads the base and the pending delta twice, and writes the new delta: five passes, at the disk's speed
if the page cache is short. One copy in memory holds the iteration's start. `submit` subtracts it in place, and the next load reads the delta from there. Only
the next base, and any older pending delta, come from a file. The save and the next start follow in the background.

| Option | Outcome |
|---|---|
| The base as the copy in memory | Not built. `submit` would still write a file, and the next base needs a file until it is verified |
| A plain snapshot, with the delta computed in the background | Not built. The next load needs that delta, so it would wait for the whole pass |
| Exchange the model with a prepared next start in `submit` | Not built. It needs no disk at all in the pause, but a program may evaluate or change the model after `submit` |
| The same copy without staleness | Built first, and removed: the next iteration waits for the save anyway, and the copy cost two more passes over memory |

## Result

The memory target is met. That of 3 CPU-seconds per GB is met without staleness, and **missed at 4 GB with staleness and with many small tensors. The pause of two copies is missed.**

These are three alternating runs of d445786 (0.6.0) and bec95aa5's extension module with 67ca05a1's Python, both release builds, with [the manual's](../docs/site-loop.md#memory-and-disk) command.
The site and its cluster shared 4 cores of an AMD EPYC whose load average was 70 to 480, so only the memory and CPU columns are stable.

| 0.6.0, now | Copies in memory | CPU-seconds per GB | `submit`, s | Load, s | Period, s |
|---|---|---|---|---|---|
| 4 GB, staleness 0 | 3.0, 0.02 | 4.5 to 4.7, 2.2 to 2.3 | 2.7 to 3.4, 0.73 to 0.82 | | 28 to 30, 20 to 22 |
| 2 GB, staleness 2, 12 s of training | 5.1 to 6.1, 1.05 | 5.2 to 5.5, 2.6 to 3.1 | 2.0 to 5.3, 0.14 to 0.39 | 0.93 to 2.0, 0.29 to 1.3 | 15.0 to 19.3, 12.4 to 13.7 |
| 1 GB in 10,000 tensors, staleness 0 | 3.2, 0.25 to 0.27 | 4.4 to 5.6, 5.5 to 5.7 | 0.53 to 0.79, 1.2 to 1.5 | | 7.4 to 13.1, 11.4 to 14.9 |

- With 10,000 tensors, `submit` takes about twice as long as in 0.6.0, and the CPU time is no lower.
- 4 GB at staleness 2 ran once, without 0.6.0, because it nearly filled the disk: 1.03 copies, 3.7 CPU-seconds per GB, and a load of 5.4 s that waited for the round.
- In the second row, 27 minutes lie between the runs of the second pair.
- No change of the loop explains the fall from the figures below. The host, its load and the core count differ, and the cause was not isolated.

### Changes that a profile did not justify

A profile of 1 GB at staleness 2, on 16 cores, cost 3.35 CPU-seconds per GB: 57% in the transfers' threads, and 43% in the passes and Python. The largest parts were copies out of the kernel (15%), BLAKE3 (8%), and
the passes' copies (8%) and arithmetic (4%). An incremental build without LTO cost 5.2 in another run, with 21% in a decoder whose helpers it had not inlined. So a profile of such a build, like the one below, misleads.

| Option | Why it was not built |
|---|---|
| Compute in place, without the chunk's buffer | The passes' copies and arithmetic take about 0.47 CPU-seconds per GB, of which their memory traffic alone is an estimated 0.35. That leaves 4%, for new unsafe code |
| Shorten the pause of a model on the CPU | At staleness 2, it reads five copies and writes at least two. That is the traffic of 3.5 copies, so 2 needs another design |
| Skip the search for modules, 0.1 s of each pause under the profiler | It runs only for tensors without their module, as in the benchmark, and for DeepSpeed. It [prevents a wrong result](trained-copies.md) |
| Sample fewer of 10,000 tensors | Sampling is a third of the training thread's time, and the rest is flat. It would weaken the same check |

### The first measurements

These are three alternating runs of ba7dadec and f7ab8c05, with `--copy-threads 16` and a state directory. The 4 GB cases had 20 cores
together with their cluster, and the others ran beside them on 12.

| Before, after | Copies in memory | CPU-seconds per GB | `submit`, s | Wait and load, s | Period, s |
|---|---|---|---|---|---|
| 4 GB, staleness 2, 10 s of training | 4.0 to 5.1, 1.03 to 1.04 | 4.9 to 5.7, 8.2 to 10.3 | 3.5 to 4.0, 0.37 to 0.83 | 1.6 to 1.8, 4.1 to 7.9 | 15.1 to 15.8, 14.5 to 18.5 |
| 1 GB, staleness 1, `mxfp8`; after with `low_memory` and error feedback | 4.3, 0.13 to 0.14 | 4.3 to 4.4, 5.6 to 6.0 | 0.32 to 0.49, 0.32 to 0.48 | 0.28 to 0.33, 0.13 to 1.6 | 5.6 to 5.8, 5.5 to 7.1 |
| 1 GB in 10,000 tensors, staleness 0 | 3.2 to 3.3, 0.29 to 0.31 | 8.3 to 12.5, 7.5 to 8.2 | 1.1 to 1.3, 1.2 to 1.5 | | 7.8 to 13.2, 6.8 to 9.3 |

- One 4 GB run of the old version lost its site process, probably for lack of memory, so that row has two.
- 4 GB without staleness exceeded its limit of 90 s in all six runs, and has no figure. Those interrupted runs left up to 48 GB in tmpfs, which the later ones had less for the page cache.
- The first row's rise is not explained. Its two rounds may still have created files, whose first write is expensive here. Its load time includes any wait for a round, which
  the benchmark cannot separate, so the pause at 4 GB is only bounded.
- On a loaded machine, a build without LTO spent 17% of a site's time decoding compressed downloads, and about 35% in copies, 13 points of them in the kernel. Transfers alone cost
  about 2 CPU-seconds per GB [without a reference](site-cpu.md#a-faster-codec-fewer-copies-and-a-thread-for-each-site), so 3 needs fewer passes in them too.

### Where the CPU time goes

Single runs of three rounds at 646b738a, with 4 GB on a Xeon whose load average was 24 to 70. Copying the model took 0.16 s.

| | Copies in memory | CPU-seconds per GB | `submit`, s | Wait and load, s |
|---|---|---|---|---|
| Staleness 0 | 0.03 | 5.7 | 2.7 | 13.6, with the whole round |
| The same with `--no-compression` | 0.03 | 5.4 | 2.4 | 15.3 |
| Staleness 2, with 20 s of training, so that no load waits for a round | 1.03 | 7.8 | 0.19 | 0.37 |

The pause is therefore 3.4 copies, and the earlier 4 to 8 s were waits for a round. A profile of 500 MB at staleness 2, without LTO, had no single cause. Of 11.4 CPU-seconds per GB:

| Threads | Total | Largest parts |
|---|---|---|
| The loop's passes: load, delta, save and the next start | 4.0 | Copies in memory 1.3, reads of the page cache 0.9, arithmetic 0.4, new pages 0.3 |
| Transfers | 6.3 | Decoding 1.1, copies in memory 0.9, copies out of the kernel 0.6, BLAKE3 0.5 |

The rise over 0.6.0 is probably the price of the files, since each read or write of one is a further copy. Computing in place, without the chunk's buffer, would save an estimated 0.7, and was not built.

## Many small tensors

With 5,000 tensors of 4 kB in `mxfp8`, a round cost 0.74 ms of CPU time for each tensor, of which 0.42 ms on the training thread. The profile is flat: `state_dict`, the checks of
each tensor, and the samples of [the training check](trained-copies.md). Checking the model's kind twice instead of five times a round, each tensor once
for each listing, and caching dtype names gave 0.56 and 0.31 ms together (one run each, on a busy machine). They were not timed singly.

## GPUs

| Option | Outcome |
|---|---|
| Call the CUDA driver from Rust | Not built. No part of it could be tested without a GPU |
| Stage the tensors in a temporary file | Not built. `submit` would need disk space for the update |
| The extension module's threads call PyTorch for each range, through 16 pinned buffers of 4 MiB | Chosen. The same code runs on CPU tensors. Each call takes the GIL, and a transfer makes one for each block |

A call waits for all streams of the device, because a tensor does not record which one wrote it. Devices such as `xla` compile a program for each range,
so they keep the whole copy. **No GPU was available** in 20 attempts, so neither the CUDA cases of `python/tests/test_devices.py` nor any speed on a GPU has run.

## Untried

- In a narrow round without staleness, the delta and its sum with the residual are two files. One pass could write only the sum, which saves a copy of disk writes.
- The offer's digests read the update once more. The pass that writes it could compute them, where one rank has a whole slice.
- The upload waits for the update's `fsync`. Only its header must precede the offer.
- Narrow updates could be saved in their few bits, beside a residual in BF16.
- On a GPU: subtract on the device, register the staged copy as pinned memory, and read ahead of a transfer's blocks.
