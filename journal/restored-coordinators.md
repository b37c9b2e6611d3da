# Restored coordinators and duplicate nodes

## Problem

Version 0.1.0 guarded against one old disk (restart-gate.md). With all three coordinators restored from a copy made three
rounds earlier, `status` was `healthy`, the later rounds were gone, a revoked site downloaded again, and a round number was
used twice. The loss of two disks had no remedy at all, although every sum was intact. A copy of a follower, started at another
address during a partition, formed a second majority.

## Detection

The aggregators are the only other machines that have seen the lost entries.

| Option | Result |
|---|---|
| Compare log indexes | The restored log grows past the old index while the aggregator that knows it is down |
| Compare terms and indexes | A restored cluster goes through the same terms again, often with the same leader |
| A hash chain over the entries | A leader cannot check an old link once the log is purged |
| **A random timeline ID at each restart of all coordinators** | One log entry and about 50 bytes of state for each such restart |

Within a timeline, terms are compared too, because a deposed leader's uncommitted entries can take the versions of lost ones ([N520](bugs/N520-uncommitted-entries-hide-lost-changes.md)).

How many aggregators must confirm? Those that confirm must meet every set that can commit a round, and two failure domains can.

| Option | Result |
|---|---|
| A majority, after 2 s. This was built first, so that two dead machines of 128 would not turn a power cut into a manual recovery | Wrong. With three of five aggregators down for the lost period and the other two down at the restore, round 2 was opened a second time |
| A majority, and no opening, commit or revocation until half of the aggregators have stored it | Correct, but the cluster then stops whenever most aggregators are down. Not built |
| A majority that went down together with the coordinators | No proof: the copy may date from that moment. Not built |
| **All but one failure domain** | Correct. With two dead domains, a restart of all coordinators waits for `recover --skip-silent` |

An aggregator that reports without its disk confirms nothing, so it counts as silent while another one is.

`recover --skip-silent` used to abort the round that was live in the latest head that it saw. The skipped aggregators may have
committed it: sites were then told `aborted` after `committed`, and the next recovery could only discard the result. Such a round now stays
without a record, and a later recovery imports it. The aggregators that reported delete their sums of it meanwhile, so
it is whole only if the skipped ones hold every slice.

Asking at every election would delay each failover and make it depend on the aggregators. A follower instead takes over the
confirmation with each accepted append.

## What the aggregators store

These are calculated for 1,800 sites and 1,024 slices, not measured.

| Option | For each round and aggregator | Verdict |
|---|---|---|
| Nothing: rebuild manifests from the sums | 0 | A final sum also exists for an aborted round and for a speculation. Two means, with and without a site, reveal its update |
| The log | About 2.5 MB, until the next backup | Exact, but a gap that the leader has purged ends it, and it grows without a backup |
| The whole state at each change | 10 MB or more, 30 times | Too much |
| **A head, the configuration, and one record for each kept round** | About 0.3 MB, deleted with the round | It is a desired state, so an aggregator that was down or wiped catches up by itself |

The first plan stored only revocations and manifests. A restore would then have brought back an old `keep_rounds` without the
later pins, and deleted rounds; opened used invitations again; and refused the aggregators that were added since.

Storing is not on the fold's path, so a full disk still applies the assignment that frees it. The leader instead holds back
its replies to clients until one aggregator has stored the change, for 500 ms at most.
That costs a small round 9 ms: `bench --sites 4 --update-size 128KB --aggregators 4 --rounds 200` on loopback had medians of
41.3, 50.6 and 48.5 ms before, and 60.5, 57.4 and 50.6 ms after, in alternating runs.

A backup is an old copy, so `backup restore` needs no logic of its own. It uses new Raft IDs and a higher term, because a
surviving disk could otherwise match the restored log by term and index with other entries.

## Duplicates

| Option | Result |
|---|---|
| The first or the last process to register wins | Either can be the one that nobody dials. As an aggregator, it then holds copies that nobody can read |
| A node dials its own address | A cloned machine resolves its host name to itself |
| **The peer dials the registered address, and compares boot IDs** | One handshake for each start |

A coordinator that was paused while another process ran at its address has missed that one's acknowledgements. Its peers
remember its boot ID as replaced, and it exits. They forget that when they restart; the aggregators' check still applies then.

## What failed

- The waiting leader first refused aggregators with `Unavailable`. An aggregator's calls share one choice of coordinator, so
  each refused report moved its poll to a follower, and `recover` called a running aggregator silent.
- `status` took 30 s during a suspension. It waited for an answer from every coordinator, and the first follower kept sending
  it back to the leader.
- An aggregator retried a read of the metadata until it succeeded, and polled only afterwards. A leader that restarted between
  the head and the read refused the read until it had the poll, so both waited forever. A read now fails after 100 ms.

## Merging two logs

Version 0.2.0 took a round's model from the last change below its number, and kept the higher generation of each operator. Both rules assume
one log. After `--skip-silent` there are two, so a recovered model change applied to a round that never had it, and a `renew` undid a revocation.

| Option | Outcome |
|---|---|
| Each round stores its model's origin | Rejected: both logs can use that number, even with equal tensors and different frozen values |
| Each round stores the origin, a digest of the definition and the digest of the frozen tensors' round | Chosen. An index of runs in memory keeps cold rounds from being loaded for it |
| Revoke every operator that both logs changed | Rejected: it misses an operator that a revoked one added |
| Record each admission with its issuer, and revoke what descends from a revoked certificate | Chosen. Generations follow the time, so a restored log also revokes certificates that it never saw |
| Aggregators keep every record forever | Rejected: an estimated 0.5 MB for each production round, on each aggregator |
| They keep the last 1,024 rounds and pages of actions, and gaps are reported | Chosen. That covers two weeks of 20-minute rounds |

The main simulator restores only while all aggregators run, so its logs never diverge. A second one without a network merges about two
diverged logs for each seed. The first fix passed every scripted test, and failed 130 of its first 1,000 seeds:

| Seeds | Cause |
|---|---|
| 99 | After one merge, two logs can share a timeline and have different rounds under one number. Recovery now compares all rounds then |
| 30 | A site that one log had admitted again stayed marked as revoked, so the next `site revoke` did not raise its generation |
| 1 | A merged deletion removed frozen tensors that a round of the restored log needed |

Further seeds showed that restoring a newer backup after an older one was not seen as a fork, so the merge deleted that backup's rounds.

## Copies after a restart

A restarted aggregator reported older rounds before it had read them, so `status` was healthy with one good copy. Hiding them from reports
until they are verified would make the leader copy the whole disk after each restart. They are reported with a count of unverified
rounds instead, which delays `healthy`, drains and removals, and no repair.
