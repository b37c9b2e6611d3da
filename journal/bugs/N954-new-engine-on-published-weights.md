# N954: A new DeepSpeed engine is taken for a stale copy

**Found by** an independent test of the site loop's fixes, by a model. It is open, and 0.7.0 has it too.

**Symptom.** A BF16 site of a float32 cluster builds its module from the published weights, and creates another engine in its first iteration. `submit` refuses the update as trained from a copy.

**Cause.** The master weights before the load and those of the new engine are both the BF16 rounding of the loaded values, stored as float32. `Sample.matches` compares in float32, so the new ones
match the previous values and not the loaded ones.

**Left to try.** Compare the master weights of a 16-bit module in that module's dtype.

**Tests.** The expected failure `test_new_engine_is_accepted_on_the_published_weights` in python/tests/test_site_loop_engines.py.
