# Cold rounds

## Problem

Every kept round was in every node's memory, and reports, assignments and disk accounting iterated over all of them.
Two clusters ran alternately, 100 rounds at a time: 128 kB in 32 slices, 4 aggregators, a real disk, a busy machine.

| Round | 0.1.0: time | Aggregator | Coordinator | bb00636: time | Aggregator | Coordinator |
|---|---|---|---|---|---|---|
| 200 | 103 ms | 21 MB | 31 MB | 106 ms | 25 MB | 37 MB |
| 700 | 150 ms | 26 MB | 47 MB | 114 ms | 26 MB | 43 MB |
| 1,500 | 198 ms | 38 MB | 68 MB | 119 ms | 25 MB | 46 MB |

## Options

Only the last was built.

- Smaller index entries only delay the failure: 50,000 rounds of 1,024 slices are 100 million copies on the leader.
- Logging each repair, so that the leader trusts stored holders, misses an aggregator that returns with an old disk.
- Listing a few batches of old rounds in the assignment reuses the reports, the replication rule and the copy orders.
  The price is that the copies of old rounds are unknown until a check ends: 12 s for 50,000 rounds of 8 slices.

Eviction is a log entry, so a snapshot of 0.1.0 needs no migration and old entries replay unchanged. A cold file's name
repeats its header, so a check reads one directory for each round instead of one page for each slice. Checks and repairs
have separate batches, or an aggregator that keeps restarting would starve the repairs.

## Results

| Run | Commit | Aggregator, first to last tenth | Coordinator | Time per round |
|---|---|---|---|---|
| 50,000 rounds, 8 slices, tmpfs, 4 cores | bb00636 | 25 to 25 MB | 35 to 36 MB | 40 to 50 ms, no trend |
| The same, stopped after 25,000 | b33748b | 32 to 33 MB | 46 to 47 MB | 43 to 59 ms |
| 5,000 rounds, 32 slices, disk, 32 busy cores | b33748b | 33 to 35 MB | 50 to 58 MB | 92 to 234 ms, following the load |

Migrating 1,500 rounds of 0.1.0 took 10 s and 36 MB. Repairing a wiped aggregator's share of 1,600 rounds took 22 s.

## Reads outside the leader's lock

The leader loaded cold rounds under its lock, up to 256 for one page of `round list`. The aggregators' metadata was read under the state's lock,
which stops the application of entries. One slow read therefore stopped every offer, report and tick.

| Option | Outcome |
|---|---|
| Handle a request without I/O, and again after loading what it missed | Not built: a miss looks like a lost round, and a tick cannot be undone |
| A cache of the last rows | Not built: concurrent readers can evict a batch before its tick |
| **Pages and metadata from a copy of the state. Other callers name their rounds, and hold the rows while they need them** | A test commits rounds while every read of the file hangs |

Three reads of single rounds can remain under a lock: an entry that changes or continues a cold round, if its request has ended or was another leader's;
a new leader's first tick in a round with a cold base; and an opening whose previous averaged round or stale bases are cold.

## What failed

- The 50,000-round test failed its last check: sending the history to a replaced coordinator took 49 MB against 35 MB.
  A 1 MB batch had thousands of small rows. With 256 rows at most, the same data took 47 MB against 44 MB after a restart.
- The first driver was `bench --rounds`, at 0.7 s a round.

## A listing that outlived its file

A fault test lost one slice of a cold round: `status` said `healthy`, and the other holder's disk was then wiped. The aggregator had listed the round's directory,
its verification had deleted one damaged file, and the listing had then put that file into the index. No later loss made the leader check again.

The race is as old as cold rounds. Reading the history outside the leader's lock probably exposed it, because a round now leaves the assignment between two batches
and is listed again. A listing is now repeated if `lost_sum_count` has changed since it began. A file is always deleted before that count rises, so no order of the two tasks keeps it.
