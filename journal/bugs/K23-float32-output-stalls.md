# K23: 16-bit weights stalled under `--output-dtype f32`

**Found by.** A review of the documents, by a model.

**Symptom.** With an optimizer, steps below half a unit in the last place did not accumulate.

**Cause.** Updates have 16 bits, but their gradient started from the float32 base, so its rounding error undid each step.

**Fix.** From feature version 4, the gradient starts from the base rounded to the updates' dtype. Each step records that, so earlier rounds
still verify.

**Test.** `test_rounding_of_a_float32_download_is_not_a_gradient` in tests/test_optimizer.py.

**Cost.** `verify` of 0.3.0 fails on such rounds.
