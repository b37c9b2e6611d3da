# N118: coordinators on a very slow link stayed without a leader

**Found by** an independent test of N105's fix, by a model.

**Symptom.** After an outage of 10 s, three coordinators that share 0.5 Mbit/s had no leader for 110 s in 3 of 8 runs, and 0.4.0 in 2 of 4. The link stayed full.

**Cause.** Handshakes filled the link, timed out in its queue, and were repeated. Each vote request had a connection of its own, and up to five ran at once
to each peer. After a failure, probes and pings both dialled every 250 ms.

**Fix.** A peer gets one vote request at a time, on one connection. After two failed probes only the pings dial. Every repetition waits for 3 to 6 round trips of the
last TCP handshake, which a full queue raises and a partition does not. A voter that does not lead is probed every 8 s instead of every 2 s.

| Link, coordinators | Seconds until `round open` succeeded, before | With only the first two changes | After |
|---|---|---|---|
| 0.5 Mbit/s, 3 | 8, 10, 40, 40 | 2, 2 | 2, 3 |
| 0.25 Mbit/s, 3 | Over 110, twice | 33, 76 | 13, 14, 15, 18 |
| 1 Mbit/s, 5 | 25 | 27 | 3, 5 |
| 0.5 Mbit/s, 5 | Not run | Over 110 | 15, 16 |

**Test.** tests/test_leader_outages.py, `test_coordinators_on_a_slow_link_elect_a_leader_after_an_outage`. At 0.5 Mbit/s it had passed without the fix, so it also runs at 0.25.

**Cost.** When a partition without any majority ends, a vote can wait for an earlier one's dial, by calculation up to 2 s. A follower that takes no new connections
is ignored up to 6 s later.
