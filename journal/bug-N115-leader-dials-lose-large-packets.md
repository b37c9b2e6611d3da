# N115: a leader whose outgoing connections lose large packets keeps leading

**Found by** an independent test of the fixes, by a model. It is open, and 0.4.0 has it too.

**Symptom.** With 64 slices, only the connections that the leader dialled to its followers lost packets above 4,000 bytes. The leader kept leading,
no round committed, and `status` was `healthy`.

**Cause.** Only followers send padded probes, on the connections that they dial (crates/coordinator/src/consensus/reachability.rs). Log entries travel on
the connections that the leader dials, and no padded probe tests those.

**Fix.** None was tried.

**Test.** tests/known_issues/test_leader.py, `test_leader_whose_outgoing_connections_lose_large_packets_hands_over`, a strict expected failure.
