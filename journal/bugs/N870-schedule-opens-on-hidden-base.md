# N870: a schedule opened rounds whose base no site could fetch

**Found by** an independent test, by a model.

**Symptom.** With `--base latest` and a hidden latest round, every round aborted, and `status` did not say why.

**Cause.** Only a round with an optimizer checked whether its base was hidden.

**Fix.** The schedule waits, and `status` names the round and the remedy. Taking the latest readable round instead would have discarded the hidden round's training without a word.

**Cost.** None. The publish that ends the wait no longer competes with a live round.

**Test.** `test_schedule_waits_while_its_base_is_hidden` in tests/test_hidden_results.py.
