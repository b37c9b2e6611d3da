# N9: the site loop skipped offloaded frozen tensors

**Found by.** An independent test of the Python package, by a model.

**Symptom.** A site trained with its local values of a layer under `accelerate.cpu_offload`.

**Cause.** `copy_` to a meta tensor does nothing.

**Fix.** The loop checks each tensor that it loads, as `fetch_into` does.

**Test.** `test_model_that_cannot_hold_the_round_is_refused` in python/tests/test_site_loop_start.py.

**Cost.** None.
