# H8: a removed coordinator won an election, and nobody found it

**Found by** an independent test of the control plane, by a model.

**Symptom.** After a restart of all coordinators during `node remove`, the cluster had no usable leader.

**Cause.** Redirects name only listed nodes. The unlisted leader waited for aggregators to confirm its state, and changed the membership
only after that.

**Fix.** It completes its own removal while it waits, which starts an election.

**Test.** `test_removed_coordinator_that_wins_the_election_after_a_restart_steps_down`. Its first version also passed without the fix, because the
aggregators kept running, knew the removed coordinator's address and confirmed its state. A second case restarts them too, and fails on a build without the fix.

**Cost.** None.
