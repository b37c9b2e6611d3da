# N170: a short packet loss at one site moved the leadership

**Found by** an independent test of network faults, by a model. A regression of the fix for [H11](bug-H11-blocked-leader-makes-sites-late.md), in no release.

**Symptom.** One site could not reach the leader for 0.9 s at the start of a command, and the healthy leader handed over.

**Cause.** The site abandons its dial after 0.5 s, before the first retransmission of the SYN, and a follower relays its request. One relay made the follower ask for the leadership.
The command had ended by then, so in an idle cluster no site had reached the leader.

**Fix.** A site's relay counts only if the follower has recently relayed for another site, or for the same one at least 2 s earlier. Redirects already had to recur.

**Test.** `test_one_relayed_request_of_one_site_moves_no_leadership` in tests/test_leader_outages.py.

**Cost.** A leader that is blocked for the only active site hands over about 2 s later, or not at all if the relayed command ends first. Two such losses within 15 s
can still move the leadership, if no site reaches the leader in the 3 s around the second.
