# H15: an aggregator that received no large packet cost the round its sites

**Found by** an independent test of recorded histories, by a model.

**Symptom.** If one aggregator's large incoming packets were lost, healthy sites were dropped and no slice moved.

**Cause.** Handshakes and pings passed, and each counted as proof that the aggregator is reachable.

**Fix.** While a site retransmits and has less than one segment acknowledged between two pings, messages and new handshakes do not count. The site
then reports the aggregator, and the existing exclusion moves its slices.

**Test.** tests/test_lost_packets.py, `test_slices_leave_an_aggregator_that_receives_only_small_packets`.

**Cost.** One `getsockopt` for each ping. It needs the new client, and cannot see such a loss beyond a proxy.
