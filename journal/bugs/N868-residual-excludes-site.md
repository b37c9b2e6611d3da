# N868: error feedback kept a site out of every round

**Found by** an independent test of sites, by a model.

| Trigger | Cause | Fix |
|---|---|---|
| A committed outlier, and then `--max-norm` | The residual alone was above the limit, and stayed after each refusal | If the delta passes by itself, the loop discards the residual and offers again to the same round |
| The same with `--max-norm-ratio`, which an independent test of the first fix found | A dropped site cannot offer again | The residual is discarded with the update |
| 150 missed rounds at a round trip of 100 ms | The search for the site's last round made one call after another, so each offer was late | It looks up 32 rounds at once |

**Cost.** The search still takes a round trip for every 32 missed rounds, so the default grace covers about 9,000 at that distance.

**Tests.** `test_residual_above_the_limit_is_discarded`, `test_residual_above_the_ratio_excludes_the_site_once` and `test_search_for_the_residual_looks_up_missed_rounds_at_once` in python/tests/test_site_loop_faults.py.
