# K21: a modified client can understate its norm (open)

**Found by.** A review of the documents, by a model.

**Symptom.** With `--max-norm 2`, an update of norm 64 was committed after an offer that stated 1.

**Cause.** Aggregators check each value against the offered magnitude, and nobody computes the norm.

**Fix.** Partial. From feature version 4, `--max-norm` also limits the offered magnitude, so it bounds each value, where it bounded nothing.
The norm of N values can still be sqrt(N) times the limit.

**Not done.** A full check is possible, and was designed but not built. No aggregator sees a whole update, so each would report a sum of
squares for each site, and the leader would add them before an acceptance. Summaries keep nothing for a single site, and a site may resend
other values in their masked lanes, so rebasing would have to be off. Sums that move or outlive a restart would have to store the figures.

**Test.** `test_max_norm_bounds_each_value_of_a_site_that_understates_its_norm` in tests/test_update_rules.py.

**Cost.** None.
