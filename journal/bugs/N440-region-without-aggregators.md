# N440: many sites that reached only the leader held a round until its deadline

**Found by** a model, from reading `is_aggregator_partitioned` while fixing [N350](N350-outage-of-sites-delays-round.md).

**Cause.** If such sites fill most of an aggregator's site range, the reports equal those of an aggregator that most sites cannot reach, and their silence did not count before the deadline.
The sites outside the range had no targets, so neither they nor the leader knew whether they could connect. Two such sites sufficed at the end of a round.

**Fix.** The other sites [probe an aggregator](../outages-of-sites.md#sites-that-reach-no-aggregator).

**Tests.** `test_last_sites_that_reach_no_aggregator_are_dropped_before_the_deadline` in tests/test_site_failures.py, also with clients of 0.6.0. In `crates/simulator/tests/scenarios.rs`:
`bound_the_cost_of_an_outage_of_many_sites_at_any_fleet_size`, and the two tests whose names have `no_aggregator`.
