# N90: a leader that could not replicate large entries kept leading

**Found by** an independent test under random faults, by a model.

**Symptom.** The path between the leader and its followers lost packets above 4,000 bytes. No round committed, and `status` was healthy.

**Cause.** Heartbeats, probes and small entries passed, so Raft kept the leader. The entry that accepts a sum did not.

**Fix.** That of [N54](N54-leader-loses-large-packets.md): the followers' padded probes fail, and they elect another leader.

**Test.** tests/test_leader_outages.py, `test_leader_that_cannot_replicate_large_entries_hands_over`.

**Cost.** See N54. If every pair of coordinators loses such packets, no leader can commit.
