# N869: the site loop and Flower's evaluation under `--read-access contributors`

**Found by** independent tests of access rules and of sites, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| A running loop neither offered nor declined a round with an earlier base | Its download waited for the latest round, which the site may not read | It requests the base by number if a later result exists and that download has found none |
| Under a wrapper, every node failed its evaluation, and the run succeeded | The published arrays include no site, and no round invites the nodes yet | The strategy refuses the combination before its first round |

Letting a hidden round's sites read any later publish would widen what `contributors` permits, so the nodes still cannot evaluate.

**Cost.** One or two lookups while a download waits.

**Tests.** `test_readable_base_is_downloaded_although_a_later_round_is_not` in python/tests/test_site_loop_faults.py, and `test_evaluation_that_no_node_may_read_is_refused` in python/tests/test_flower_options.py.
