# N61: the last site was dropped for an aggregator that received no large packet

**Found by** an independent test under random faults, by a model.

**Symptom.** The aggregator lost the large packets of all sites while only one still uploaded. That site got `dropped_unreachable`, and no slice moved.

**Cause.** The finished sites' pongs showed that others reach the aggregator, so an exclusion needed two sites. But pongs are small.

**Fix.** A site reports the targets that accept new connections and acknowledge no full segment, and the leader adds those of [N33](N33-large-packets-lost-beyond-gateway.md).
Only another site's payload contradicts such a report. If none has arrived since the failure began, one site suffices.

**Test.** tests/test_lost_packets.py, `test_slices_leave_an_aggregator_that_loses_the_large_packets_of_the_last_site`, and
`drop_a_site_whose_payloads_are_lost_only_while_those_of_others_arrive`.

**Cost.** A field in the heartbeat, so it needs the new client. If only the last site's own path loses them, the slices move too, and the others resend their unaccepted bytes.
