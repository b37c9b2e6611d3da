# K4: a round kept the wrong model after a recovery by 0.2.0

**Found by** a review of the documented limits, by a model.

**Symptom.** `fetch` of the round failed with `layout_mismatch`, and `status` was `healthy`.

**Cause.** In 0.2.0, an imported model change applied to all later round numbers.

**Fix.** The entry that reaches feature version 4 gives each kept round of those releases the latest earlier model with its manifest's slice
count, unless several different ones have it. A round that still disagrees with its model makes `status` degraded until it is deleted.

From feature version 5, `status` also names each kept round of those releases that precedes a merge of diverged logs and fits several different models
(`test_status_names_a_round_whose_model_a_merge_may_have_changed`).

**What remains.** Such a round is not repaired, and the warning also names correct ones. A manifest has only digests. The round is wrong only if it is of the
restored log and the model change of the lost one, and 0.2.0 stored neither fact: both logs use the same round numbers and incarnations, and the merge
overwrote the end of their common timeline. A guess would give correct rounds a wrong model.

**Test.** `test_state_that_crashed_every_leader_runs_again` now fetches and verifies the round, which fails on 0.3.0. No test covers the
ambiguous case.

**Cost.** A cluster that was ever recovered reads those rounds once during its upgrade.
