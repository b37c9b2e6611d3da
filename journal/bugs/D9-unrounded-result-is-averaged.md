# D9: The unrounded result passed as a trained update

**Found by** a review of the documented limits, by a model.

**Symptom.** After a round with `--result-dtype bf16`, a site that submitted the output of `fetch --dtype f32` was averaged in.

**Cause.** `submit` compared the update only with the served result.

**Fix.** It compares with both results of each known round, and downloads undecided slices from the right one. The site remembers six rounds instead of six results.

**Cost.** One more manifest for each submit of weights after a rounded result.

**Tests.** `test_unrounded_result_is_refused` in tests/test_unchanged_updates.py.
