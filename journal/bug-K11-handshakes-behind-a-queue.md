# K11: TCP handshakes timed out behind a long queue

**Found by** a review of the documented limits, by a model.

**Symptom.** Behind an uplink with a queue of 11 s, a site that started 120 s before the cutoff could not offer.

**Cause.** Every other timeout follows the connection's round trip, but a TCP handshake has none yet. Each attempt was abandoned before its answer, so the client never learned it.

**Fix.** One attempt for each address continues after its timeout. The round trip of the last completed handshake scales the timeouts of running and later ones, and the time after which a site
reports a target as unreachable.

**Failed attempts.** With only that, the offer arrived after 143 s. The probe that ends a relay discarded its connection to the leader, so the next call was redirected and dialed again. And a
pipelined request was not relayed, so it was repeated. Both are fixed.

The test then passed only if the site's first completed dial reached the leader. Otherwise its relayed request made the leader hand over, while the probe
replaced the connection to the follower with one to that former leader. The probe now asks whether its peer still leads.

**Test.** tests/test_link_queues.py, `test_site_offers_through_an_uplink_with_a_queue_of_11_seconds`.

**Cost.** One more socket for each address that times out, for up to 60 s. The offer still takes about nine round trips.
