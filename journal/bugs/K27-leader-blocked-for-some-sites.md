# K27: sites that could not reach the leader got no service

**Found by** a review of the documented limits, by a model.

**Symptom.** While one site reached the leader, it kept leading, and the other sites timed out.

**Cause.** Only a handover helped sites, and no leader need be reachable for all of them.

**Fix.** A follower relays the requests of sites and operators, as it did for aggregators, until the client reaches the leader again. They
share 256 connections, so that they cannot displace those of Raft, and a relayed poll is held for 250 ms.

**Regression.** Relayed sites finished before a follower had seen redirects for 2 s, so a leader that no site reached kept leading
(`test_leader_whose_public_address_is_blocked_hands_over`). A relayed request now starts the request for a handover by itself.

**Test.** `test_sites_are_served_when_most_cannot_reach_the_leader`.

**Cost.** Each new client first waits 2 s for the leader. A follower relays about 1,000 idle polls each second, by calculation.
