# Raft holds only metadata

## Problem

A round of 1,800 sites with 120 GB each is 216 TB. Its outcome must survive the loss of any machine, and all machines must agree
on which sites are in it. What goes through consensus?

## Options

The first three rows are arithmetic, not measurements, for 128 aggregators and 1,024 slices.

| What is logged | For each round | Verdict |
|---|---|---|
| Updates, in one Raft group for each slice | 648 TB written, and three times the traffic | The network is already the bound |
| One acknowledgement for each site and slice | 1.8 million entries | It grows with sites x slices, and is not needed: a sum is named by its inputs |
| Partial sums | 120 GB for each checkpoint through one leader | 38 s each at 25 Gbit/s before replication, with about 28 checkpoints |
| **Offers, drops, moves and one entry for each checkpoint** | About 1,830 entries | Chosen |

Sums need no consensus because they are immutable and equal names mean equal bytes. Two synced copies and a digest in the log
survive one loss, where a quorum would need three. Reports and heartbeats stay in the leader's memory, and a new leader has them
again within one report interval.

## The log store

| Decision | Why |
|---|---|
| redb with two-phase commit and an integrity check on open | Its defaults silently return to the previous commit, or serve a damaged value, after one flipped bit. The price is two fsyncs a commit |
| One writer thread that commits everything queued; readers use a copy in memory | 1,800 simultaneous offers took 4 to 10 commits, and 10,000 took 16 to 34. One at a time they would take one each |
| MessagePack with names, not the wire's postcard | A later release can add fields and variants. Coordinators exchange the same records, so they can be upgraded one at a time |
| The snapshot is a separate file | A large one does not hold up the log's writer |
| A snapshot waits until the log is about as large as the last snapshot | With a fixed entry count, 10,000 offers would write the whole state 20 times |
| `init` writes a snapshot, not log entries | A coordinator without a leader still knows the nodes, and every join exercises the snapshot transfer |
| The commit index is not stored | Only a leader answers, after an entry of its own term. Storing it would add a write to every commit |

The bit-flip test found one surprise: a flip in redb's version byte is reported as "upgrade required", not as corruption.

## The control service

One lock guards the leader's decisions. It is asynchronous, so that thousands of waiting requests do not occupy the threads that
send heartbeats. Linearizable reads share one ReadIndex round for all that arrived before it began. journal/figures-0.1.0.md has the
figures. TLS handshakes dominate a burst of connections: 10,000 cost the leader 10.2 and 12.8 CPU-seconds with P-384 keys, and
6.4 to 7.8 with P-256.
