# Readers share the download memory

## Problem

At 256 MB an aggregator had 48 download streams of 736 KiB each, and refused the 97th connection. With uplinks spread 20x,
the slowest site needs 89% of the lower bound, so any time that it spends in a queue is lost: the download took 1.37x its
bound. Each refusal also cost a TLS handshake, and each 256 KiB chunk a switch to a blocking thread.

## Options

| Option | Outcome |
|---|---|
| Queue connections instead of refusing them | Kept, but not enough: a slow site still waits for its turn |
| Two fixed sizes of stream | Not built: 48 readers on long round trips would have had about half of their former window |
| One pool. A reader needs 240 KiB, and its send buffer follows pool / readers before each chunk | Chosen: 166 streams at 256 MB, and a larger send buffer than before while there are few |

Chunks are 64 KiB and are read on the calling thread with `RWF_NOWAIT`; only a miss of the page cache goes to a blocking thread.
A queued reader gets `Overloaded` once a second as a sign of life, and keeps its connection and its position.

Download time over its lower bound for 256 sites, 24 MB and 4 x 25 MB/s, both versions at the same time, one run each. The
changes were measured only together.

| Sites | Before | After |
|---|---|---|
| 2.2 MB/s each | 1.059 | 1.013 |
| 0.44 to 8.8 MB/s | 1.366 | 1.049 |

1,800 sites x 4 MB on 16 aggregators, without rate limits, took 8.8 s against 25 s in an earlier run at a similar load. An
alternating comparison ran out of time twice at a load average above 200.

## What remains

Past 166 streams on one aggregator, a slow site can again wait in the queue. Readers that stop reading keep their share
until the write timeout of 30 s. [download-windows.md](download-windows.md) replaces this design, whose code is in commit 2cfa670.
