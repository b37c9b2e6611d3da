# N430: at `max_ingress`, acceptances fell far behind the fold

**Found by** a measurement of a lost zone, by a model.

**Symptom.** With 1,800 sites and saturated aggregators, 512 sites were accepted when 98% of the bytes had arrived. A lost aggregator cost all its work since then.

**Cause.** Each read of a copy waited in the ingress limit's queue behind hundreds of sites.

**Fix.** Copies of the live round pass that queue with up to half of the limit ([lost-aggregators.md](../lost-aggregators.md#a-lost-zone)).

**Test.** `give_requests_that_go_ahead_half_of_the_rate_and_hold_the_total` in `crates/transport/tests/transport/rate_limiter.rs`.
