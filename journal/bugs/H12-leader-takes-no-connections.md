# H12: a leader that took no new connections kept leading

**Found by** an independent test of recorded histories, by a model.

**Symptom.** Behind a stateful firewall, or a path that lost large packets, no `submit` or `fetch` was answered.

**Cause.** Pings used established connections, and the request for a handover needed a new one.

**Fix.** Each coordinator also probes the other voters on a new connection every 2 s. After two failures in a row only pings on new
connections count, so the existing rule ignores that voter while a majority answers.

**Test.** `test_leader_that_takes_no_new_connection_hands_over`, for both faults.

**Cost.** One handshake in 2 s from each coordinator to each other one. A leader that completes no handshake with its peers for about 8 s is
replaced.
