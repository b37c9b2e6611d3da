# N172: A backup had an unconfirmed commit

**Found by** an independent test of restores, by a model. A backup was created while no aggregator could store a commit, and the coordinators were lost. After a restore of an
older backup, the sites got `aborted`. After a later restore of the newer one, the round was committed and the latest, and `fetch` gave `data_lost`. Under `--keep-rounds 1`, that restore also deleted the only confirmed result. In a random test, an unconfirmed
`renew` in such a backup locked the only operator out.

**Cause.** `backup create` waited for no confirmation, so that it works while the aggregators are down. A merge keeps the restored log's changes, although the log that has served since had discarded them.

**Fix.** The rule is the same for every kind of change: one that a restore has discarded does not return.

- The leader keeps a copy of the state at the last head that a write quorum has stored. A backup takes the current state if that is confirmed within 500 ms, and otherwise the copy.
- A leader that was elected during the outage has no copy, nor has one whose last confirmed head was overtaken before it could copy it. Its backup has the current state, like every backup of 0.5.0 and every copy of a
  data directory. `recover` refuses such a state, before it changes anything, if it has changes that no aggregator reports, the other log has begun a timeline without them, and neither has skipped an aggregator since.
  Any other copy then recovers everything that was confirmed.

No log entry or format changed.

| Option, not built | Why not |
|---|---|
| Refuse a backup until its state is confirmed | It ends backups during an outage, and leaves those of 0.5.0 |
| Let the merge undo the changes | A state has no inverse of a deletion, a renewal or a removal, and its history rows never change. Its revocations and retired CAs also apply before any merge |
| Let only a served abort replace the commit | The expiry of the round before it, and every other kind of change, would stay |

**Test.** `tests/test_unconfirmed_backups.py`. The tests of the commit, of the renewal and of the refusal fail on 0.5.0.

**Cost.** The leader holds up to two copies of its state, which share the ended rounds, and makes at most one for each confirmation. That time was not measured. A backup during an outage takes 500 ms longer.

**Limit.** After `recover --skip-silent`, a copy's further changes may be ones that the skipped aggregators confirmed, so they are merged like those of a skipped aggregator that returns. Such a recovery reports no running round as aborted.
