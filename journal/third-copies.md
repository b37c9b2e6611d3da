# Third copies

**Problem.** With 128 aggregators and 1,024 slices, 12.6% of all pairs of disks held both copies of some slice, and the same pairs in every round. Erasing one such pair
lost all 10 kept rounds. Fewer pairs do not help enough: even 64 disjoint pairs leave 0.8%, and a lost aggregator's work would no longer spread.

## When the copy is made

| Option | Verdict |
|---|---|
| Commit at three copies | Not built. It needs a new log entry, adds half to the disk writes and the space of every checkpoint, and stops rounds with two working domains |
| Erasure coding across slices | Not built. A reader could not use the parity, and each repair would read many slices |
| **A copy order after the commit** | Chosen. It needs no log entry, and readers, drains and restores already learn the holders from the reports |

The live round's checkpoints keep two copies, so two lost disks can still abort that round.

## Who gives the space back

| Option | Verdict |
|---|---|
| The aggregator evicts third copies like a cache | Not built. After a loss its third copy is a second one, and only the leader knows |
| The existing deletion of surplus copies | It verifies every sum on every disk, and then deletes all. Disks that keep every round would need that again and again. It remains as the last resort |
| Delete without a verification | Not built. It leaves what two copies would have left, but can delete the only intact copy |
| **Verify one round, then delete, ahead of need** | Chosen. It costs one read of that round's copies |

**What failed.**

- The latest round first kept its third copy down to one free share. A larger round then opened and lost an aggregator at once. That turned third copies into second ones, and the failover did not
  fit (`test_repairs_leave_space_for_the_slices_of_a_lost_aggregator`). The limit is now two shares, and a larger round waits up to 5 s for them.
- A round that changed just before its eviction lost its count, so its third copies were never deleted. It is now counted at the eviction.
- A quarantined file waited for three copies, and so stayed for good beside a full third disk. Two verified copies now suffice, and so does a replacement on the same disk.
- Quotas that evened out the disks gave a slow aggregator the most third copies, because it owns the fewest slices. They now follow the speeds.

## Placement

The first two holders stay as the live round needs them: each owner spreads its replicas over 8 others. A third holder at random would give up to 1,024 sets in each round, and new ones in
every round. Instead the planner repeats the slice's set from the newest complete round, or a known set of the pair, or completes a triangle of pairs that need a third holder anyway.
It keeps no state, so a new leader continues the same sets.

Real processes on loopback and tmpfs, 128 aggregators, 1,024 slices of 1 KiB, 10 publishes without a pause, one run each:

| Aggregators in a domain | Copysets, over all 10 rounds | Triples that lose a round | Files on a disk (mean 240) | Last third copy after the last commit |
|---|---|---|---|---|
| 1 | 379 | 0.11% | 220 to 250 | 0.6 s |
| 43 | 348 | 0.10% | 180 to 250 | 0.5 s |

No pair loses a round, and erasing two holders of a slice lost none. Five lost disks lose one in about 1.1% of 5,000 trials.

## Bandwidth

A third copy is as large as one site's update: 0.06% of a round's ingress with 1,800 sites, and 6% with 16. In the simulator, with 256 sites, saturated links and no pause between two rounds, it took the
second round just over 1.10 times its lower bound, which it meets without the copy.

## Limits

- The spool and the summaries use free space. Older third copies yield only below four shares, so disks that keep every round reach that point after two thirds as many rounds.
- An aggregator that returns after over 30 s leaves fourth copies. They stay until their space is needed.
- A round that has lost a slice for good gets no third copies of its other slices.
- Not measured: real disks at production's size. By its rates, an aggregator reads and writes 0.94 GB once more in each round, about 4 s of its disk's time.
