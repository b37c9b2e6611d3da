# L3: a restored cluster resumed without an added aggregator

## Symptom

An independent test of restores, by a model, found it. Two of three aggregators were down while a third and an added one committed a
round. After a restore the two stale ones confirmed the backup, and the number was used again.

## Cause

Silence in one failure domain was tolerated, because one domain cannot commit. But one aggregator can be the only one that knows of
further ones.

## Fix

That tolerance is only for a restart, so the coordinators must tell a restart from a restore. Once its log is confirmed, a coordinator
writes `raft/fingerprint`: the inode of its log, and the inode and status change time of an empty file. A copy, a restored backup and
the directory of `init` have no matching one. Unless a member of every majority has, the leader waits for every aggregator. By
induction that finds every confirmed change: some known aggregator has stored it, or the addition of the one that has (K5).

| Option, none of them built | Why not |
|---|---|
| A flag that `backup restore` sets | It misses copies of the directories |
| Every aggregator after every restart | One machine that a power cut destroys would need a manual recovery |
| `node add` needs two of the earlier domains | A cluster that has lost all but one could not be repaired |

## Test

`test_restored_coordinators_wait_for_the_only_aggregator_that_knows_an_added_one`, and the odd seeds of the simulator's `--restores`.

## Cost

After a restore, a move of most coordinators' files or a `chown` of them, one dead aggregator requires `recover --skip-silent`.

## What failed

The first version took every directory without a fingerprint for a copy. An independent test by a model showed that a rolling upgrade from
0.3.0 with one dead aggregator then stopped all service. A directory on which an earlier release has voted now counts as the original,
and so does its copy. `test_upgrade_of_the_leader_needs_no_report_of_a_dead_aggregator` covers that.

## What remains

A block-level snapshot keeps the fingerprint. [K25](K25-two-old-disks.md) made the rule for a restart safe for it.
