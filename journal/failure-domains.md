# Failure domains and disk space

## Problem

Only the choice of a destination knew about failure domains, and only as a preference: it was dropped after two timeouts, or
while no other domain was up. A new leader that had heard from one host first was enough. Acceptance, repair, drain and status
counted any two aggregators, so nothing noticed afterwards.

Admission had a model of its own: every aggregator owns an average share and receives as many replicas. One full disk
therefore refused every round, an added node changed nothing, and the lone aggregator of a domain, which receives a replica of
every other slice, passed its limit.

## One predicate

`core::failure_domain` decides everywhere. The simulator's and the fault harness's checkers have their own notion of a machine,
and the planted bug `bug-one-domain` shows that the harness catches a violation.

An old log entry must replay to the outcome that it had.

| Option | Verdict |
|---|---|
| Check domains only in the leader | The log would no longer guard the promise |
| A flag in the acceptance | It would be stored in every manifest, and an entry without it would be lenient |
| **A new name for the entry** | The stored `Accept` keeps the rule of two nodes, and nothing writes it any more |

The checks for opening, draining and removing are in the leader. A race between two of them makes rounds wait, and loses nothing.

## One plan

Count the slots of each domain: the slices that it owns, and the replicas that fit beside them. A domain can use at most one slot
for each slice. A placement exists when these capped counts add up to twice the slice count. Admission, rebalancing and the choice
of replicas use that test, and a unit test compares them with it on 1,024 combinations of disk sizes.

Shares follow speed first. If the replicas then do not fit, slices move to the domains with spare slots, because owning a slice
takes more space than replicating it.

The store also refuses a write past `disk_limit`, as a full file system would. The plan does not cover staged copies or second
destinations after a timeout, and the limit should not depend on it.

Moving stored rounds to an added node would let one new node resolve full disks, where two domains are needed now. It requires
deleting a copy of a kept round, which no message can do, so it was left out.

**What failed.** The first plan let both the fold and the copies of later checkpoints use a disk's spare space. With 12 sites in
passes of 1 or 2 on disks of 22 and 24 MB, they filled it before the next checkpoint was complete, and the round stalled. The
copies now get at most half of the spare space, the fold is told so, and nothing is forwarded to a replica that cannot hold every
checkpoint. Twelve combinations of limit, domains and pass size then ran until `disk_full`, and no data directory passed its limit.

## Space for a failover

**Problem.** One of 4 aggregators was paused halfway through a round, with nine combinations of disk limit, kept rounds and pass size. Four
rounds had not ended after 35 s. Later checkpoints and the repairs of the lost copies had taken the spare space.
Every disk then failed its writes, and the slices moved from one to the next every 10 s.

| Option | Verdict |
|---|---|
| Delete later checkpoints when space is short | An acceptance that counts on them may be in flight |
| Start no repair until the slices have moved | Leaves the checkpoints |
| **Keep as much free as the round reserves** | Eight of the nine commit. Production gives up about 7 of 240 GB |

The ninth needs 58 MB on disks of 45 MB, and now aborts at its deadline. An earlier abort would gain nothing, because no next round could open.

**What failed.** The first abort counted every failing disk, and 3 of 1,500 simulator seeds aborted over a disk that only hung. Reports now say
whether the failure was for lack of space.

**Limits.** A disk with less than twice the reservation keeps no summaries and takes no repairs during a round.

## Repairs between rounds

One of 3 aggregators was killed between rounds and restarted 9 s later, with eight combinations of disk limit and kept rounds.

- In three, a repair hit `disk_limit` although the leader had counted the space as free. Both survivors became `disk_failing`, and every slice
  counted as under-replicated. Such a repair now backs off, and is no disk failure.
- In all five with `keep_rounds`, no round could open even after the restart. Surplus copies stay until their round expires, and only a commit expires one.

| Option | Verdict |
|---|---|
| Delete third copies | Needs a delete message, which could race with the loss of another copy |
| Let no repair take the next round's space | Leaves the latest model with one copy just when no round can replace it |
| **Only repairs of expiring rounds leave that space** | Chosen |

**Limit.** Disks that cannot hold the latest round's repair beside the next round still end in `disk_full`, until a round is deleted or a node added.
