# Python bindings

## Problem

A site's update is a live state dict that can fill most of its memory. The package must upload and overwrite it without a
second copy, at the command's speed, and stay safe when Ctrl-C ends a call while the client's threads still hold its memory.

## How tensors cross the boundary

| Option | Outcome |
|---|---|
| Save to a file and call the command | Not built: a full copy on disk, and no in-place fetch |
| The buffer protocol | Not built: PyTorch tensors and `ml_dtypes` arrays do not export it, and releasing a buffer needs the GIL |
| Contiguous byte slices, with `.contiguous()` for the rest | The client's first interface. A channels-last model would be copied almost whole, and a slice cannot be revoked |
| Address, shape and strides, behind a lease | Chosen |

The lease is a read-write lock that each copy takes for reading and that the returning call invalidates. Aborting the call's
task is not enough, because its blocking threads and child tasks run on for a moment and would write into freed memory.

Transposed matrices were first gathered one row at a time, which touches a cache line for each element. Copying eight rows
column by column changed only this (500 MB of 1024 x 2048 tensors, medians of 7, load average 110 to 170 on 32 cores):

| | CPU seconds before | After | Wall time over the binary's, before | After |
|---|---|---|---|---|
| Submit | 1.90 | 0.63 | 1.16 | 0.67 |
| Fetch in place | 1.76 | 0.41 | 1.17 | 0.45 |

The first comparison ran on the shared disk, where the binary's own submit ranged from 1.9 to 4.4 s and hid every difference
(arrays seemed 15% slower than the binary). On tmpfs the client's share shows, so the benchmark is run there.

An in-place fetch cannot be atomic without a second copy. Verifying each slice before writing it would still leave a mix of
two rounds after a failure, so the call writes at once and says on the exception whether it wrote. A target that holds an
untied copy of a tied tensor needs a declared tie: its values cannot prove one, since a teacher starts equal to its student.

## Device tensors

The first staging path had no test, and two silent faults. It copied every buffer back, also those of skipped frozen tensors, which
were uninitialized. Now the extension module flags each view that it writes, and only those are copied. And it took equal addresses for
a tie, although `lazy` and `xla` tensors all have the address 0.

Identity of the storage was the next guess, and is wrong too: on `lazy`, both halves of a vector, and a square matrix and its transpose,
report the same storage, offset and strides. Without an address, two names therefore share a buffer only if the model stores just one of them.

## The command

The wheel runs the command line inside the interpreter, because maturin builds either a binary or an extension module. A
wrong guess was that this costs only start-up time. An aggregator's peak was 113 MB against the binary's 93 MB, which its
budget did not count. The command now charges its resident memory at start to the budget.

Each client has its own Tokio runtime. A process-wide one would have no threads after a fork.

## Flower

A site must keep serving its bytes until it is accepted, so the mod replies only then. Acceptance needs every lower ID decided,
and `aggregate_train` runs only after all replies. One node that fails before its offer would therefore block the others until
the cutoff, an hour by default.

| Option | Why not |
|---|---|
| The mod declines when training fails | Does not cover a node that dies, or a site that was not sampled |
| Cut off when offers plus error replies reach the sample size | A site that offers and then fails counts twice, which would cut off a healthy slow one |

Chosen: the strategy asks each new node for its site ID, invites only the sampled sites, and polls the replies itself, so that
it can cut off once every node has offered or replied. It costs one extra Flower message for each node and run.

## Pickle checkpoints

A branch for the format from before PyTorch 1.6 was removed: PyTorch 2.16 refuses it with `weights_only=True`.

## A device target as the reference

A device target had an uninitialized buffer, and so no reference. It is now copied to the host first. A 40 MB BF16 round at 5 MB/s, after a small
step, takes 0.6 to 0.9 s into `lazy` tensors that hold the previous round, 0.56 s into host tensors, and 5.4 to 5.8 s into zeroed `lazy` tensors
(three alternating runs on a busy machine).
