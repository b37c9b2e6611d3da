# N580: seven wrong or missing statements of the status page

**Found by** an independent test of the page, by a model. The tests are in `tests/test_status_page.py`.

| Symptom | Cause | Fix |
|---|---|---|
| With one site at 35 kB/s, the estimated end was 0.7 s and then unknown, in a round of 95 s | The remaining bytes were divided by the rate of all sites, and a low rate counted as a stall | The estimate is the longest of each owner's and each sending site's. In that round it was within 15% from the 3rd second on, and within 2 s after the 30th |
| A site refused for its weight became `late` in the record, and the coordinators' pages disagreed | A later offer replaced the refusal, and each page cached a round until its counts changed | A round that is no longer open keeps the refusal. The page caches only cold rounds, which cannot change |
| After a restart of the coordinators, all aggregators had "restarted" | A new timeline makes each register again | The page uses the leader's count of restarts. It omits a restart that only an earlier leader saw |
| The list of rounds was stale or empty while most aggregators were down | A follower asked the leader, which withholds unconfirmed changes | Each coordinator lists its own state, with a note while it has no leader |
| A list of sites ended after 40 | | The lists are complete, and a field looks up one site |
| `round open` was suggested without sites | | The next steps follow from the sites, the model and `opening_error` |
| The history overflowed from 701 to 900 px | Cells did not wrap | The test tries every 20th width, with long names |
