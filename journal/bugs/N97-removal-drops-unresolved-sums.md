# N97: a removal dropped the sums of a round with an unknown outcome

**Found by** an independent test of operator tools, by a model.

**Symptom.** After `--skip-silent`, `node drain --wait` and an unforced `node remove` succeeded for both holders. The merge then recovered a round
without slices.

**Cause.** Drains copy and count only the sums of known rounds.

**Fix.** While aggregators are skipped, no other one becomes `drained` or is removed without `--force`.

**Test.** `test_no_other_aggregator_is_removed_while_some_are_skipped` in tests/test_merges.py.

**Cost.** The operator starts or removes the skipped aggregators first.
