# N350: an outage of many sites delayed a round in proportion to the fleet

**Found by** a measurement of correlated failures, by a model.

**Symptom.** With 30% of 1,800 sites frozen, a round of 41 s took 663 s.

**Cause.** Each 16 missing sites beyond a quarter added a site timeout, whatever the other sites showed.

**Fix.** The timeout grows only on evidence against the cluster, and the sites of an outage are dropped together ([outages-of-sites.md](../outages-of-sites.md)).

**Test.** `drop_the_sites_of_an_outage_together_after_one_timeout_at_any_fleet_size` in `crates/core/src/leader/tests/sites.rs`, and
`bound_the_cost_of_an_outage_of_many_sites_at_any_fleet_size` in the simulator's scenarios.

**Cost.** A failure of the cluster's own link after most sites are accepted drops the others after 1.5 timeouts instead of 4. A site of an outage is dropped
even if it would have returned before its turn.

**Sites whose storage hangs** kept their heartbeats, and were still found one site range at a time. Their heartbeats now carry the age of a pending read, and the leader asks
for test reads ([outages-of-sites.md](../outages-of-sites.md#hung-storage)). The same scenario and `report_a_hanging_read_before_and_during_the_upload` test that.
[N440](N440-region-without-aggregators.md) was found meanwhile.
