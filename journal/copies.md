# Copying a sum to its replica

## Problem

The time from the last byte to the commit must stay under 1 s plus the last sync. With few sites and a large result it did
not: 41 s of a 53.7 s round for 4 sites x 20 GB, and 6.3 s of 8.5 s for 8 sites x 4.2 GB in 4 slices.

A sum was copied after its seal. The source read 256 KiB from its disk, sent it, and read the next. Three things added up:

- The disk carried the result three times: the owner's write, the read, and the replica's write.
- On a busy disk each small read queued behind the fold's large writes, so the fold won and the copies ran afterwards.
- The last slice of each owner could not start before the last byte.

## Roofline

All aggregators of these runs share one virtual disk. The first guess was that copies lacked queue depth. On the Zen 5 of
[data-path.md](data-path.md), `fio` with direct I/O shows no gain from depth, and reads cost as much as writes:

| GB/s, 2 GiB, once each | 1 x 1 MiB | 4 x 1 MiB | 4 x 4 MiB | 8 x 256 KiB |
|---|---|---|---|---|
| Write and sync a new file | 1.76 | 1.06 | 1.59 | 1.31 |
| Read | 1.82 | 1.50 | 1.36 | 1.36 |

On the Zen 3, four `dd` writers of 1 MiB reach 2.4 GB/s (2.1 to 2.7). Two copies of 6 GB need about 5 s at that rate, and
any design that reads the sum back adds up to half as much again.

## Options

Seconds for the round, and after the last byte. Zen 3, 4 aggregators at 256 MB, no spool, one build with switches, alternating.

| Design | 4 sites x 6 GB, 48 slices | 8 sites x 4.2 GB, 4 slices |
|---|---|---|
| Copy after the seal | 7.99, 7.12, 8.01; 4.78, 3.95, 4.66 | 7.92, 7.30, 7.88; 4.35, 3.73, 3.99 |
| The same, with reads of 1 MiB and one read ahead | 5.03, 5.34, 5.70; 1.96, 2.25, 2.24 | 6.29, 6.33, 6.48; 2.74, 2.77, 2.75 |
| **Forward the fold's blocks** | 4.26, 4.33, 4.56; 0.06, 0.05, 0.05 | 3.96, 4.09, 4.24; 0.05, 0.05, 0.04 |

The aggregators' CPU time is the same within 7% in all three. Two more designs were not built:

- **Seal slices one after another.** The fold already does. It bounds the tail only if copies keep up, and not with few slices.
- **Tail the local file.** It removes the wait for the seal but keeps the read, and so the third pass over the disk.

## Decision

The owner sends each block to the replica while it writes it (`aggregator/src/copy/forward.rs`). This is only a prefetch
below the leader's copy order, so no safety rule changes and the simulator needs no model of it. The replica's file has no
name until an order's digest matches it. Whatever is missing or wrong is read from a holder as before.

- **Push, not pull.** Only the owner knows when a task starts. The leader adds each slice's expected replica to the owner's
  assignment and keeps no state for it. A wrong prediction costs one wasted transfer.
- **A bounded wait.** Blocks stay in memory until both the disk and the socket have them. Without any wait, a replica on an
  equally busy disk would always fall behind. With an unlimited one, a slow aggregator would slow the 8 before it. So a write
  may wait for the time since the previous write plus 8 times its own disk time, with at most 1 s carried over. These
  constants were reasoned, not searched.
- **Memory.** Arriving streams share the chunks of ordered copies, and add only socket buffers: 5 MB at 256 MB for three
  streams each way. Sharing the permits too was rejected, because a backlog of ordered copies would refuse every stream and
  so sustain itself. Below 128 MB nothing is forwarded.
- **Sums under 4 MiB** are not forwarded. The fault tests, whose sums are smaller, passed once with that threshold at 1 byte.

Repairs, moved bases and streams that ended early still read the disk, so the read-ahead is kept too, with chunks of 512 KiB.
At a limit of 120 MB, where nothing is forwarded, it takes 4 sites x 2 GB from 4.14, 4.39, 4.38 s to 4.01, 3.71, 3.72 s.

## Congested links

With three aggregators at 3 Mbit/s and a 40 MB model, a round did not commit in 200 s: copies stalled for 5 s, and each failed attempt discarded its
bytes. The next attempt now continues them. That round then took 117 s, but no copy timed out in it, so the gain of this change alone is not measured.
