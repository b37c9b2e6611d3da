# H8: a removed coordinator won an election, and nobody found it

**Found by** an independent test of the control plane, by a model.

**Symptom.** After a restart of all coordinators during `node remove`, the cluster had no usable leader.

**Cause.** Redirects name only listed nodes. The unlisted leader waited for aggregators to confirm its state, and changed the membership
only after that.

**Fix.** It completes its own removal while it waits, which starts an election.

**Test.** `test_removed_coordinator_that_wins_the_election_after_a_restart_steps_down` restarts the coordinators during a removal, but
it also passes without the fix, for a reason that was not found. The evidence is the original reproduction, which failed on 0.3.0 and passed its 10 restarts
with the fix. A test that fails without the fix is still missing.

**Cost.** None.
