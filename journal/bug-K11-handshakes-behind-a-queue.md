# K11: TCP handshakes timed out behind a long queue

**Found by** a review of the documented limits, by a model.

**Symptom.** Behind an uplink with a queue of 11 s, a site that started 120 s before the cutoff could not offer.

**Cause.** Every other timeout follows the connection's round trip, but a TCP handshake has none yet. Each attempt was abandoned before its answer, so the client never learned it.

**Fix.** One attempt for each address continues after its timeout. The round trip of the last completed handshake scales the timeouts of running and later ones, and the time after which a site
reports a target as unreachable.

**Failed attempts.** With only that, the offer arrived after 143 s. The probe that ends a relay discarded its connection to the leader, so the next call was redirected and dialed again. And a
pipelined request was not relayed, so it was repeated. Both are fixed.

**Still open.** In six traces each of two builds, the offer arrived after 76 s if the site's first completed dial reached the leader (2 runs), and otherwise not within 140 s.
The site's early timeouts at the leader make it ask a follower to relay. That one request makes the leader hand over, and the site loses its connection in the change, so
it dials twice more. A probe that also asks whether its peer leads did not help, and was undone: the relayed call itself is redirected during the handover.
The next thing to try is to discard a timeout that was shorter than the measured round trip, and to hand over only after several relayed requests.

**Test.** `test_site_offers_through_an_uplink_with_a_queue_of_11_seconds` in tests/known_issues/test_link_queues.py is an expected failure again, with its limits unchanged.
It failed a full run after it had been taken for fixed.

**Cost.** One more socket for each address that times out, for up to 60 s. The offer still takes about nine round trips.
