# K21: an undeclared update was averaged as either kind

**Found by.** A review of the documents, by a model.

**Symptom.** Weights entered a round of deltas, or the reverse, with exit code 0.

**Cause.** Only a declared kind was checked.

**Fix.** From feature version 4, a round that this release opens or schedules with `--updates`, as any round of deltas is, refuses an
undeclared update.

**Not done.** Where neither side states a kind, the update counts as weights. Its values cannot show what it is.

**Test.** `test_round_that_states_its_kind_refuses_an_undeclared_update` in tests/test_update_rules.py.

**Cost.** Those sites must pass `--updates`.

**Failed attempt.** The rule first covered the schedules that 0.3.0 had stored, so the upgrade alone refused running sites.
