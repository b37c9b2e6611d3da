# N77: The documented Python calls raised after a restart that followed the offer

**Found by.** An independent test, by a model, which left it as a lead.

**Symptom.** The restarted program trained again, and its `submit` raised `RefusedError` with `conflict`.

**Cause.** The example in docs/python.md did not look at `offered`. The refusal itself is right.

**Fix.** The example skips a round that has the site's offer.

**Test.** `test_documented_calls_skip_a_round_that_has_an_earlier_offer` in python/tests/test_calls.py runs the example.

**Cost.** None.
