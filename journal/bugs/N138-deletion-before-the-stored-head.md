# N138: Aggregators deleted a result before its expiry was stored

**Found by** an independent test of restores, by a model. With `--keep-rounds 1` and an fsync of 50 ms, the coordinators were lost just after a commit.
After the restore and a plain `recover`, the new round was aborted, and the confirmed one before it was `data_lost`: no model was left.
Without a slow disk, an expired round was listed as kept, could be pinned, and had no copy.

**Cause.** An aggregator deleted a result as soon as an assignment no longer kept it. Storing the head that has the commit and the
expiry takes several further requests to the leader. A restore in between returned to a state that kept the deleted round.

**Fix.** An aggregator deletes a result only once its own stored head has ended the round and does not keep it. A recovery that hears from
that aggregator then knows of the deletion and of the commit that caused it. The leader counts the space as free at once, and a write that needs it is refused at `disk_limit` and repeated, as for a cache's space.

A full disk can store no head before it deletes something. So if the disk refuses a head, the deletions go ahead unless they include the latest
confirmed round. If the coordinators are lost in that moment, and no other aggregator has the head yet, an older round that was expired or
deleted can still be listed without that copy.

**Two regressions of the first fix**, which an independent test, by a model, found. It deleted nothing before the latest commit was confirmed, so disks that all filled up
during a round stayed full, even after `round delete`. And it reported the waiting result as used space, so `round open` gave a false `disk_full` beside one slow disk.
Each has a test that fails with that version. A second version paused the fold instead, and one hung write of the metadata then stalled every round, which
another such test found. The existing handling of a full disk has a timeout, and moves the slices. `test_slices_leave_an_aggregator_whose_space_waits_for_its_head` fails with the pause.

**Rejected.** Holding the expiry back at the leader until it is confirmed: a new leader does not know the last confirmed set of kept rounds.

**Test.** `tests/test_unconfirmed_deletions.py`, whose first test fails without the fix, and the test in `crates/core/src/collect.rs`.

**Cost.** Space is freed one stored head later. Under `--keep-rounds 1`, if every disk is full at a commit, the round before it stays, and the commit is unconfirmed until the operator frees some space.

On disks that hold only 2.6 rounds under `--keep-rounds 1`, an independent test, by a model, measured two more costs. With one aggregator's fsync of `metadata/` delayed by 1.5 s, rounds took 7 s
instead of 1. With that fsync hung, and no room for its slices elsewhere, rounds aborted for lack of space while `status` was `healthy` ([N174](N174-hung-metadata-write.md)). Both committed every round before this fix.
