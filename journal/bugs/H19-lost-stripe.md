# H19: a lost stripe dropped a healthy site

**Found by** an independent test of distant sites, by a model.

**Symptom.** When one stripe's flow was lost without a reset, as in a NAT, the site got `dropped_silent`.

**Cause.** The site watches only the first connection, on which pings still arrived. The aggregator also counted arriving TCP segments only there, so
a slow striped upload looked silent.

**Fix.** The aggregator counts the segments of the connections that may carry the stream's next byte. If none arrives for 5 s, or for the time of a
reconnection on that path, while a pong is overdue, it closes the upload, and the site connects again. The timeout doubles for each site.

**Failed or rejected.** `TCP_USER_TIMEOUT` on the site was not built: it cannot see beyond a proxy. Waiting for a later segment as evidence of a gap
misses the case in which all later bytes go into the lost stripe.

**Failed attempts.** The first fix never reset the doubling, and an independent test got the site dropped at its fourth lost stripe. A payload now
resets it.

**Test.** tests/test_lost_packets.py, `test_upload_continues_after_one_stripe_is_lost_without_a_reset`.

That test failed now and then with four losses, which was first put down to a slow host. In at least 3 of 12 runs the leader had moved the slices away from the lossy path, as it should, and in
one the upload then ended before the fourth loss. The test now has one slice, which no move can speed up.

**Cost.** A striped site that pauses for over 5 s makes new connections.
