# N33: a loss of large packets beyond a gateway dropped healthy sites

**Found by** a model, as a limit of the fix for [H15](H15-large-packets-lost-at-aggregator.md).

**Symptom.** Behind HAProxy, one aggregator received no large packet. All sites got `dropped_silent`, and no slice moved.

**Cause.** Only a site's own TCP state showed such a loss, and its connection ends at the gateway. The aggregator's pings still arrived.

**Fix.** The leader compares both ends. A heartbeat says whether any reply waits for the site's own storage or rate limit. If none does, the site has sent nothing further for half of
the site timeout, and an aggregator has waited that long on an open connection without congestion, the path has failed. The rules for unreachable aggregators then apply.

**Test.** tests/test_lost_packets.py, `test_slices_leave_an_aggregator_that_gets_no_large_packet_from_the_gateway`, and
`move_slices_of_aggregator_that_waits_for_sites_unless_they_wait_for_their_storage`. No test covers a proxy or the ranks' relays, for which the rule is the same.

**Rejected.** Deciding without the site's flag: a site whose disk hangs looks the same, and would move the slices of healthy aggregators.

**Cost.** A field in the heartbeat, so it needs the new client. The slices move only once the sites have nothing left to send to the other aggregators.
