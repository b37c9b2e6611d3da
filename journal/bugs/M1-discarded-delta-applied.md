# M1: the site loop trained on top of discarded deltas

**Found by.** An independent test of the Python package, by a model.

**Symptom.** After a rollback or a publish under staleness, the next round committed -499,996 instead of 4.

**Cause.** The loop added every queued delta to its base, and selected committed ones by round number.

**Fix.** A committed delta is added only if its round is among the next round's bases, and a queued one only if the round that it would
enter accepts it. The loop waits while an update's round has ended and the uploader does not know yet. An update records the deltas that it
was trained on top of. If a rollback discards their round, it is discarded too, although its own base may be valid.

**Test.** `test_delta_of_a_discarded_round_is_not_applied` and `test_rolled_back_delta_is_neither_applied_nor_continued` in
python/tests/test_site_loop_start.py.

**Cost.** The site loses those updates.

**Failed attempt.** Any abandoned round after the base that included the site counted as a parent's. A second test, by a model, lost a valid
delta that way. An update now records which rounds its parents can be in.
