# N41: a deposed leader refused an aggregator that its successor had added

**Found by.** One run of `test_random_faults.py[late site]` on a loaded machine.

**Symptom.** During `node add`, the new aggregator exited with "the certificate of aggregator ... is revoked or unknown".

**Cause.** A leader that is paused or cut off keeps answering for up to 1.5 s. Metadata polls, registrations, reports, heartbeats and download
reports skip the quorum check, because their replies stay true however old the state is. That does not hold for a refusal: the old state lacks the
nodes, sites and operators that were added since, and no caller retries one. Before the fix of N39, the aggregator's first request had the check.
The failed run left no proof of this sequence, but the test gives the same message on 0.4.0.

**Fix.** A refusal of any such request is sent only after a quorum has confirmed the leadership. Otherwise the caller is redirected. That covers sites and
operators too. Followers and Raft peers refuse only revoked identities, and no later entry undoes a revocation.

**Test.** `test_deposed_leader_does_not_refuse_an_aggregator_that_its_successor_added` in tests/test_membership.py.

**Cost.** One round trip to a quorum for each such refusal.
