# N520: a deposed leader's uncommitted entries hid lost changes

**Found by** `test_two_old_disks_and_a_coordinator_that_missed_a_change_do_not_resume`, which once saw no suspension at a load of 200. Its logs were not kept,
and 90 repetitions passed. Reading the check for what could raise a restored log's version on the old timeline then gave the case below.

**Symptom.** A leader is cut off with entries that it cannot commit, such as offers. Its successor confirms a revocation. The two other coordinators then return to old disks.
The cluster became healthy without a suspension, and the revoked site had access again. Any confirmed change could be lost this way, in every release since 0.2.0.

**Cause.** A position was a timeline and a version. The former leader had the longest log, so its entries committed, and its version passed that of the aggregators' heads.

**Fix.** From feature version 7 on, the state and each head have the Raft terms of a timeline's commands, the last 16. A head with another term under the same
version suspends the cluster, and the timeline then ends before that version. A recovery compares every round, because the uncommitted entries may have ended one.

| Option | Outcome |
|---|---|
| A new timeline at each election | Every aggregator would register again at each failover |
| Versions that jump at each election | A version is a log index, also in the history store and in backups |
| Only the last term of each log | After two lost elections, the first one's changes would count as shared |

**Not proven:** that the original failure had this cause. Its former leader would have needed three uncommitted entries.

The test's case in which the leader survives was later repeated 120 times with 0.6.0, which lacks the fix, and 120 times with 0.8.0, with the logs of failures kept. It ran 20 at a time on 5 cores, at a load of up
to 330. In half of the runs each coordinator was also paused for 0.1 to 1.2 s about every 3 s, because a stall makes a leader propose an entry. All 240 passed, so load alone did not reproduce it.

**Tests.** `test_uncommitted_entries_of_a_deposed_leader_do_not_hide_lost_changes` in `tests/test_restore_evidence.py`, where the revoked site read the rounds before the fix,
and `longer_log_of_a_deposed_leader_does_not_hide_the_changes_of_its_successor` in `crates/core/src/cluster/merge_tests.rs`. The simulator's log has no terms.
