# H9: `node remove` counted a coordinator that had just stopped

**Found by** an independent test of the control plane, by a model.

**Symptom.** One follower stopped, the other was removed 0.5 s later, and the cluster lost its quorum.

**Cause.** An acknowledgment counted for 1.5 s.

**Fix.** A majority of the remaining voters must acknowledge a heartbeat that was sent after the request arrived. A repetition of a logged
removal skips the check.

**Test.** `test_removal_does_not_count_a_coordinator_that_has_just_stopped`, which fails on 0.3.0.

**Cost.** A removal waits for one heartbeat.
