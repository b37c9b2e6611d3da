# K11: TCP handshakes timed out behind a long queue

**Found by** a review of the documented limits, by a model.

**Symptom.** Behind an uplink with a queue of 11 s, a site that started 120 s before the cutoff could not offer.

**Cause.** Every other timeout follows the connection's round trip, but a TCP handshake has none yet. Each attempt was abandoned before its answer, so the client never learned it.

**Fix.** One attempt for each address continues after its timeout. The round trip of the last completed handshake scales the timeouts of running and later ones, and the time after which a site
reports a target as unreachable.

**Failed attempts.** With only that, the offer arrived after 143 s. The probe that ends a relay discarded its connection to the leader, so the next call was redirected and dialed again. And a
pipelined request was not relayed, so it was repeated. Both are fixed.

**Second cause.** The offer then arrived after 76 s if the site's first completed dial reached the leader, and otherwise not within 140 s. The site's early
timeouts at the leader made it ask a follower to relay. That one request made the leader hand over after 1 s, and the site lost its connection in the change.
A probe that also asks whether its peer leads did not help, and was undone.

**Second fix.** Before it asks for the leadership, a follower waits four more round trips of that client's connection, and the leader counts a completed handshake as a contact.
The client's own probe of the leader arrives in that time. Early timeouts still lead to a relay, which by calculation is faster than another dial.
Beyond a gateway or a proxy, the follower sees only the last hop's round trip, so such a site can still move the leadership
(the expected failure `test_uplink_queue_beyond_a_gateway_moves_no_leadership`).
So can a site whose probe is lost in a full queue. In the runs of [N171](N171-live-site-silent-behind-a-queue.md) at 0.25 Mbit/s, the leader handed over in 5 of 18 with 0.5.0,
and in 6 of 40 after that fix. In the three logs that were read, it did so 5 to 8 s after the commit, when the other sites had left.

**What remains.** The fix is partial. `test_site_offers_through_an_uplink_with_a_queue_of_11_seconds` took 104 to 110 s with its setup in six runs. In an independent review,
by a model, the offer needed over 120 s in 1 of 15 runs on a loaded machine, without any handover.

**Tests.** `test_first_dial_that_times_out_in_the_uplink_queue_moves_no_leadership` in tests/test_link_queues.py. The test with a queue of 11 s is an expected failure again,
with its limits and workload unchanged: tests/known_issues/test_link_queues.py.

**Cost.** One more socket for each address that times out, for up to 60 s. The offer still takes about nine round trips.
