# N72: A repeated `submit` with another `--base` or `--updates` exited 0

**Found by.** An independent test, by a model, which left it as a lead.

**Symptom.** The command succeeded, although the round kept the first declaration.

**Cause.** A repeated offer was compared only by its weight and digest.

**Fix.** A base or kind that differs from the recorded one is a `conflict`. Omitting them is not. The leader checks this, and from feature
version 5 the log entry does too.

**Test.** `test_repeated_submit_with_another_base_or_kind_is_a_conflict` in tests/test_update_rules.py, which fails with 0.4.0.

**Cost.** None.
