# K21: an undeclared update was averaged as either kind

**Found by.** A review of the documents, by a model.

**Symptom.** Weights entered a round of deltas, or the reverse, with exit code 0.

**Cause.** Only a declared kind was checked.

**Fix.** From feature version 4, a round of deltas refuses an undeclared update. So does a round of weights that this release opens with
`--updates`.

**Not done.** Where neither side states a kind, the update counts as weights. Its values cannot show what it is.

**Test.** `test_round_that_states_its_kind_refuses_an_undeclared_update` in tests/test_update_rules.py.

**Cost.** Those sites must pass `--updates`.
