# L13: the upgrade from 0.1.0 deleted kept rounds

**Found by** an independent test of restores and upgrades, by a model.

**Symptom.** After `settings set --keep-rounds all` on 0.1.0 and an upgrade, the earlier limit was back, and retention deleted rounds within
40 s.

**Cause.** 0.1.0 encoded `all` like "no change", in its log and between coordinators. Only the leader applied it, in memory.

**Fix.** The old entry keeps its effect, because replicas have replayed it or stored snapshots at different points. The replay collects
evidence instead: a 0.1.0 `settings set` without a count that no count or expiry follows, or rounds beyond the limit in a state that only
0.1.0 has run. With either, the leader logs `keep_rounds=all` before it serves, with a warning and an action record.

**Kept on purpose.** An independent test of the fix, by a model, reported the first cost below. `--site-timeout X` and `--site-timeout X --keep-rounds all`
wrote the same bytes, so one of them must be misread. Deleted rounds cannot be restored, whereas a limit can be set again.

**Test.** `test_upgrade_keeps_the_last_confirmed_retention`, on `0.1.0-kept.tar.xz`, which release 0.1.0 wrote. It fails on 0.3.0.

**Cost.** A 0.1.0 `settings set --site-timeout` looks the same, and so does an expiry that was pending at the stop, so such a cluster also
keeps all rounds until the limit is set again. No evidence exists if a snapshot hides the entry and the limit was not exceeded yet; the
limit then applies to later commits.
