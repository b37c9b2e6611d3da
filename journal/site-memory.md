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
so they keep the whole copy. **No GPU was available**, so neither the CUDA cases of `python/tests/test_devices.py` nor any speed on a GPU has run.

## Untried

- In a narrow round without staleness, the delta and its sum with the residual are two files. One pass could write only the sum, which saves a copy of disk writes.
- The offer's digests read the update once more. The pass that writes it could compute them, where one rank has a whole slice.
- The upload waits for the update's `fsync`. Only its header must precede the offer.
- Narrow updates could be saved in their few bits, beside a residual in BF16.
- On a GPU: subtract on the device, register the staged copy as pinned memory, and read ahead of a transfer's blocks.
