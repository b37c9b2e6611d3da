# K31: stalled stripes and flows beyond a proxy were not replaced

**Found by** a review of the documented limits, by a model.

**Symptom.** The replacement of a throttled connection checked neither additional stripes nor paths beyond a proxy.

**Cause.** It reads the TCP state of the site's first connection.

**Fix.** The aggregator now detects a stalled stripe end to end: see [H19](H19-lost-stripe.md). A lost first connection stops the pings, which the
site already notices.

**Test.** tests/test_lost_packets.py, `test_upload_continues_after_one_stripe_is_lost_without_a_reset`.

**Cost.** That of H19.
