# N895 and N896: the status page's advice, charts and captions

**Found by** an independent test of the status page, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| After a round with an optimizer, both suggested commands were refused | They named none | The page refers to that round's options |
| The charts vanished after 19 aborted rounds | They drew the 20 listed rounds | They draw the last 20 commits |
| Under `--max-ingress`, only sites were named as the delay | No finding had the aggregators' throttled time | A finding names the throttled aggregators, before any site |
| A loss that fell read "70 to 97" | The caption had the lowest and highest value | It has the first value, and labels the other two |
| The wait for the opening was called training | No site reports the end of its training | The part is named for both if the period began before the opening |

**Cost.** `status.json` has up to 20 more rounds.

**Tests.** `test_page_outlasts_an_optimizer_round_and_many_aborts` and `test_page_names_max_ingress_and_the_wait_for_the_opening` in tests/test_status_page.py.
