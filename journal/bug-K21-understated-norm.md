# K21: a modified client could understate its norm (partly fixed)

**Found by.** A review of the documents, by a model.

**Symptom.** With `--max-norm 2`, an update of norm 64 was committed after an offer that stated 1.

**Cause.** Aggregators checked each value against the offered magnitude, and nobody computed the norm.

**Fix.** From 0.4.0, `--max-norm` also limits the offered magnitude. From 0.5.0, while it is set, each aggregator sums the squares of each site's blocks
as they arrive, and reports the sums with its sealed passes. Before an acceptance the leader adds them, and drops a site whose norm is above both the limit and
its offer. It needs nothing from the client, and covers spooled and summarized blocks.

No value counts twice, so no honest site is dropped. A resend has a sum of its own, and the larger one counts. An aggregator that loses a slice starts
again, and the leader ignores a report that lists a slice that has moved.

**Open.** Those rules make the figure a lower bound. It misses the values from before an aggregator's restart or loss of a slice, masked lanes that a site
changes (K16), and a part of a resend that differs from discarded first bytes. An exact figure needs one for each site and slice, stored with each sum,
and no rebasing. The documents promised no check of the norm.

**Tests.** `test_site_that_understates_its_norm_is_dropped` and `test_true_norm_at_the_limit_survives_moved_slices` in tests/test_update_rules.py.
`test_update_with_an_understated_norm_is_in_no_result_after_a_restart` is the expected failure.

**Cost.** Only under `--max-norm`: one more pass over each block on the aggregators (not timed), and about 12 bytes in each report for each sealed and unaccepted site.
