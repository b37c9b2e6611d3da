# N170: a short packet loss at one site moved the leadership

**Found by** an independent test of network faults, by a model. A regression of the fix for [H11](H11-blocked-leader-makes-sites-late.md), in no release.

**Symptom.** One site could not reach the leader for 0.9 s at the start of a command, and the healthy leader handed over.

**Cause.** The site abandons its dial after 0.5 s, before the first retransmission of the SYN, and a follower relays its request. One relay made the follower ask for the leadership.
The command had ended by then, so in an idle cluster no site had reached the leader.

**Fix.** A site's relay counts only if the follower has recently relayed for another site, or for the same one at least 2 s earlier. Redirects already had to recur.

**Test.** `test_one_relayed_request_of_one_site_moves_no_leadership` in tests/test_leader_outages.py.

**Cost.** A leader that is blocked for the only active site hands over about 2 s later, or not at all if the relayed command ends first.

## Two losses within 15 s

**Symptom.** They still moved the leadership in 0.5.0, although the site had reached the leader between them.

**Cause.** The leader looked for a site's contact only in the 3 s around the second relay.

**Fix.** It looks back to the first relay, as it does for redirects. Test: `test_relayed_requests_before_and_after_a_direct_one_move_no_leadership`.

**Cost.** If the leader becomes blocked within 15 s of an unrelated relay, the handover can take up to 15 s longer. Requests are relayed meanwhile.

**Open.** Without any contact between the losses, the coordinators see what a blocked leader would show: each command ends before TCP repeats its SYN.
The leadership then moves, in a cluster that no site is using. Ignoring such commands would undo the handover of [K27](K27-leader-blocked-for-some-sites.md).
The expected failure is in tests/known_issues/test_packet_losses.py.
