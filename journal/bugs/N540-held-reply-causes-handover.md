# N540: a held reply made the leader hand over

**Found by** `test_rounds_are_listed_without_most_aggregators_and_without_a_leader` on a loaded machine.

**Symptom.** With three of four aggregators down, `round abort` failed with "no coordinator answered as the leader" instead of "unconfirmed". The leader logged that its public
address was blocked, and the next leader did the same 6 s later.

**Cause.** The leader holds an unconfirmed reply for 5 s. The client meanwhile asks a follower who leads, and the follower takes two such redirects as a client that cannot reach the
leader. The leader had counted the request as a contact only at its arrival, so whether it handed over depended on whether the client's retry came first.

**Fix.** A request that outlasts its poll time counts as a contact until it is answered. A relayed one does not.
