# K4: a round kept the wrong model after a recovery by 0.2.0

**Found by** a review of the documented limits, by a model.

**Symptom.** `fetch` of the round failed with `layout_mismatch`, and `status` was `healthy`.

**Cause.** In 0.2.0, an imported model change applied to all later round numbers.

**Fix.** The entry that reaches feature version 4 gives each kept round of those releases the latest earlier model with its manifest's slice
count, unless several different ones have it. A round that still disagrees with its model makes `status` degraded until it is deleted.

From feature version 5, `status` also names each kept round of those releases that precedes a merge of diverged logs and fits several different models
(`test_status_names_a_round_whose_model_a_merge_may_have_changed`).

From feature version 6, a coordinator that replays the merge from its log remembers the model that each of its own rounds had before. Replicas can differ in that, so the leader logs
the repair as `RepairModels` (`test_upgrade_repairs_the_model_of_a_round_if_the_log_still_has_the_merge`, which fails on 0.5.0). It covers only the first merge of diverged logs.

**What remains.** Once a snapshot has replaced that entry, such a round is not repaired, and the warning also names correct ones. Nothing else that 0.2.0 kept names its model:

| Source | Why it does not decide |
|---|---|
| The manifest, the sum's name and the offers | Their digests cover only values. In the fixture `0.2.0-renamed`, three rounds of two models have one `result_digest` and equal offers. The offer's layout ID was checked, and not logged |
| The sums' files | Renamed tensors have the same bytes |
| The actions | They show that the restored log opened the round between two recoveries, and omit what each imported. If the first imported the model change, the round is right, and if the second did, it is wrong |
| The timelines | The second recovery overwrote the end of the common one |

A guess would give correct rounds a wrong model.

**Test.** `test_state_that_crashed_every_leader_runs_again` now fetches and verifies the round, which fails on 0.3.0. The ambiguous case is the
expected failure `test_upgrade_repairs_a_wrong_model_with_the_same_slice_count`, on the fixture `0.2.0-renamed-upgraded`, which release 0.5.0 has run once.

**Cost.** A cluster that was ever recovered reads those rounds once during its upgrade. One new log entry, and one new field of the state.
