# A failover happens whole or not at all

**Problem.** On disks that just admit a round, an outage of seconds aborted it ([N189](bugs/N189-failover-on-small-disks.md)), or left copies so uneven that no later round opened
([N196](bugs/N196-owners-without-the-base.md)). The leader moved as many slices and replicas as fitted, and made third copies of the base without checking the space. The round could
not finish that way, and no sum is deleted while the log may count on it. So the space was gone when the aggregator returned.

| Option | Outcome |
|---|---|
| Reserve one failover's space at the opening | Not built. It needs a third more space with four aggregators, and a half with three. Clusters that run today would be refused |
| Delete stale sums during the round | Not built. An acceptance in flight may name them |
| Even out kept copies between rounds | Not built. It deletes copies that the manifest names, against the order that makes surplus deletions safe, so it needs a log entry |
| Start no failover that cannot finish | Built. It refuses no round |

**The rule.**

- Slices move only if the round then fits on the working aggregators, with its replicas and the copies of its base. Holders of the base win ties.
- While an owner is down and some disk has less than twice its share, the replica plan stays, and copies outside it take only spare space.
- On such disks, a returning aggregator takes no replicas back.
- A second copy of the base is a repair, and takes only spare space.

A failover that fits whole leaves each survivor at least the space of an even share after the commit, because a result is smaller than the space of its round.
That argument ignores rounding to whole slices.

**Measured** with `tests/test_small_disk_outages.py`, one run for each limit, on a loaded machine:

| Test | Disk limits | 0.6.0 | Now |
|---|---|---|---|
| An outage of 6 s, four aggregators | 4.4, 4.7, 5.0, 5.3, 5.6 and 6.2 MB | Aborts at 4.4 and 4.7 | All commit |
| The round after an outage of 5 s, three aggregators | 16.6, 18, 19 and 21 MB | Refused at 16.6 | All commit |

**A regression on the way.** A publish with frozen tensors, which is placed by size, hung after the loss of an aggregator. Its new plan ignored the sums that the disks held already, and one disk
overflowed. That planner now charges those sums, and prefers their holders.

**Cost.** The survivors do not fold the lost slices during such an outage, so that work comes after the return.
