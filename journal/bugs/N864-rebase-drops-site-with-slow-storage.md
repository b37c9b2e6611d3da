# N864: A rebase dropped a site whose storage limits its rate

**Found by** an independent test of uploads, by a model.

**Symptom.** After another site's dropout, a healthy site was dropped as silent if its delta had a long run of zeros, or as slow.

**Cause.** A site reads a whole block to answer each mask. Empty answers never filled a chunk, so they stayed in its queue while the next masks kept it busy. And the aggregator credits only the masked lanes.

**Fix.** Answers are flushed at least every 250 ms.

**Open.** The drop as slow. Crediting the whole block would also change the rates from which the aggregator judges the other sites and its own limit, so it needs a count of its own.

**Cost.** Up to four more packets a second on a connection that answers masks.

**Test.** `test_site_that_answers_empty_masks_from_slow_storage_is_not_silent` in tests/test_rebasing.py, and the expected failure in tests/known_issues/test_rebasing.py.
