# H11: a blocked leader made punctual sites late

**Found by** an independent test of recorded histories, by a model.

**Symptom.** Sites that could not reach the leader started 4 s before the cutoff, and were `late`.

**Cause.** The leader saw no outage, and closed the round before its handover.

**Fix.** A follower [relays their requests](K27-leader-blocked-for-some-sites.md) after one timeout.

That timeout took 2 s. An independent test of recorded histories, by a model, also found that followers cannot relay if the leader's host drops every new connection:
a site that started 7 s before the cutoff was late in 3 of 3 runs. Three more changes followed.

- A site whose TCP handshake has no answer after 0.5 s dials the next coordinator too, and moves on if that answers much faster.
- The followers dial the leader every 2 s. If it has accepted no connection for 3 s when the round is due to close, it logs that gap as an outage. Only a gap
  that began before the cutoff counts, and only for 20 s, so a leader that nobody can replace still closes the round.
- A leader no longer records that it serves sites while an entry stays uncommitted. Its successor therefore counts a stall such as [N115](N115-leader-dials-lose-large-packets.md)'s as an outage.

**What remains.** A blocked site that starts in the last 0.5 s, or the last 2 s if the TCP handshake succeeds, as with a gateway. And a host that begins to drop
connections in the last 3 s. The leader cannot tell such a site from an absent one, unless every round with absent sites stays open that much longer.

**Tests.** In tests/test_leader_outages.py: `test_handover_of_a_blocked_leader_makes_no_waiting_site_late`,
`test_leader_that_drops_new_connections_at_the_cutoff_makes_no_waiting_site_late` and `test_offer_behind_an_entry_that_cannot_be_replicated_is_not_late`.
`abandon_a_dial_before_its_timeout_if_another_coordinator_answers` in crates/transport. Each remaining case is an expected failure in tests/known_issues/test_leader.py.
The first test fails on 0.3.0, the next two on 0.4.0, and the Rust test fails if the early abandonment is disabled.

**Cost.** That of K27. One lost SYN now sends a site's request through a follower. If no probe reaches the leader for 3 s before the cutoff for another reason,
the round closes at least 6 s later, and admits only sites that were waiting.
