# N11: the site loop ignored the shape of a skipped frozen tensor

**Found by.** An independent test of the Python package, by a model.

**Symptom.** With `skip_frozen=True`, a site kept training the old architecture after a publish.

**Cause.** Skipped tensors were left out before any check.

**Fix.** Their shapes are checked before each download.

**Test.** `test_model_that_cannot_hold_the_round_is_refused` in python/tests/test_site_loop_start.py.

**Cost.** None.
