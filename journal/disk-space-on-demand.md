# Disk space on demand

**Problem.** Independent tests stopped all rounds, or all repairs, in five ways on disks that had enough space in all (N808 to N811). Each time the space was on
the wrong disk, or held by a copy that only another aggregator was allowed to delete. The rule now is: if the kept rounds fit in two copies beside the next round, it opens.

## Which copy is deleted

| Option | Verdict |
|---|---|
| The last in a fixed order | 0.7.0's. It is safe across leaders without a fence. After a replacement all deletable copies were on the new disk: 63 rounds fitted instead of 74 |
| The same, ordered by a hash | Not built. It evens out only equal disks with equal histories |
| **That of the disk that lacks space** | Chosen. 90 rounds fit, as with `--copies 2` and as without the replacement |

Two leaders may now choose different copies of one slice. An aggregator ignores an assignment below its applied version, but an election logs no version. So a leader that
has not seen a new version logs an empty `ExpireRounds`, and trusts only holders that have applied a later one. Below feature version 8 the fixed order remains.

## Moves

A round needs each slice in two domains. If the free space suffices in all and the round does not fit, one domain has more than it can use. So one kind of move is enough:
that domain receives a slice that it lacks, and another holder then deletes its copy under the usual rule. No chain of moves is planned, and a move needs no state of its own.

| Option | Verdict |
|---|---|
| Only better destinations for repairs | Kept, but not enough: it does nothing for disks that are already uneven, such as full ones beside an added one |
| Level all disks in the background | Not built. It would rewrite much of a long history after each `node add` |
| **Move the oldest rounds while a round or a repair waits** | Chosen. It replaced the last resort that verified every disk and restored the manifests' holders |

Moves that deliver nothing for 15 s are set aside for 30 s. A manifest's holders may no longer have its slices, so an opening that depends on who holds a cold base lists it first,
and `verify` asks for the holders again before it repeats a slice. An independent review, by a model, found these three gaps.

Ahead of need, only the copies of the fixed order are deleted. At first any disk below its reserve deleted its own. The disk that reported first after a commit then gave up most, and the
others kept 156 files instead of 144, so that a failover no longer fitted (`test_repairs_leave_space_for_the_slices_of_a_lost_aggregator`, once in CI).

## Whether it will fit

The leader computes each disk's space without surplus copies, shifts space from the richest domain as far as that lacks slices, and asks the opening's own placement. A refusal
therefore deletes nothing. Two seeded tests of 60 clusters each compare the answer with a closed formula, on equal slices.

**What failed.**

- Owners first kept their copies of the latest round in all clusters, because a step would copy them back. That blocked exact fits without an optimizer. Now only a step's base is kept.
- Moves for a repair first left a share free on their destination. An independent test, by a model, then had a drain that never ended, on disks with 1% to spare. They now leave what that repair would.
- `rounds_until_disk_full` was first null while any cold round was unchecked, which a plain eviction can cause. It is now null only after a failure or an election.

**Limits.**

- The estimate treats the kept rounds as divisible. If old slices are larger than the space that is left for them, copies may be deleted before the round is refused.
- Moves even out the domains, and do not plan for the inputs of a step. A round with an optimizer may be refused although some arrangement would hold it.
- With `--copies 2` and one disk much larger than the others, each opening near the end first waits for the moves of up to a round's share.
- Not measured: moves on real disks at production's size.
