# N10: the site loop rounded the model to a narrower dtype

**Found by.** An independent test of the Python package, by a model.

**Symptom.** A BF16 site of a float32 cluster committed 1001 as 1000 without training.

**Cause.** Any two float dtypes were converted.

**Fix.** The local dtype must hold the model's exactly. Otherwise the loop calls `resize` or raises.

**Test.** `test_model_that_cannot_hold_the_round_is_refused` in python/tests/test_site_loop_start.py.

**Cost.** Such sites need float32 parameters.
