# N129: a small aggregator joined a round that it could not hold

**Found by** an independent test of the memory limits, by a model.

**Symptom.** An aggregator of 64 MB was down while a model of 300,000 dtype runs was published on larger ones. It started during a round, and peaked at 88 MB.

**Cause.** Only the opening compared a round with the limits, and only with those of running aggregators. That check also left out the sites, whose state an
aggregator holds even without a slice.

**Fix.** A registration carries the memory limit. The leader refuses it while the live round's sites, runs and step do not fit, and the aggregator logs that and
tries again each second. The opening applies the same check. Sending such an aggregator a part of its assignment was rejected: it would delete the live round's sums.

**Test.** `test_aggregator_joins_no_round_that_exceeds_its_limit` and `test_round_whose_sites_do_not_fit_the_smallest_aggregator_is_refused`.

**Cost.** That aggregator serves no download until the round ends. A round that needs its failure domain waits for a higher limit or for `round abort`. Once registered, it
keeps such rounds from opening, with a message that names it.
