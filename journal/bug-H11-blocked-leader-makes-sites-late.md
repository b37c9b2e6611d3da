# H11: a blocked leader made punctual sites late

**Found by** an independent test of recorded histories, by a model.

**Symptom.** Sites that could not reach the leader started 4 s before the cutoff, and were `late`.

**Cause.** The leader saw no outage, and closed the round before its handover.

**Fix.** A follower [relays their requests](bug-K27-leader-blocked-for-some-sites.md) after one timeout.

**What remains.** That timeout takes 2 s, so a submit that starts in the last 2 s before the cutoff is still late. The leader cannot tell
such a site from an absent one, unless every round with absent sites stays open that much longer.

An independent test of recorded histories, by a model, found a wider case: if the leader's host drops every new connection, the followers cannot relay either, and a
site that starts 7 s before the cutoff is late (3 of 3 runs). No fix was tried.

**Test.** `test_handover_of_a_blocked_leader_makes_no_waiting_site_late`.

**Cost.** That of K27.
