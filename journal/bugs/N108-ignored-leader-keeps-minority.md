# N108: a leader counted a voter that refused it

**Found by** an independent test of partitions, by a model.

**Symptom.** Of five coordinators, one was dead, one was cut off from the leader, and one could not dial it. The three connected followers elected nobody.

**Cause.** The last of those answered the leader's pings, but refused its entries. The leader counted a majority, so the fix of
[K26](K26-restart-beside-stopped-coordinator.md) did not stop its heartbeats.

**Fix.** A voter whose last reply to a Raft call was a refusal does not count. It still gets those calls, so it counts again once it accepts one.

**Test.** `test_majority_of_five_replaces_a_leader_that_reaches_only_one_peer[True]`.

**Cost.** None.
