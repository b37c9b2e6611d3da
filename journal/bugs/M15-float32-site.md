# M15: a float32 site could not load frozen or copied 16-bit tensors

**Found by.** An independent test of the Python package, by a model.

**Symptom.** The loop raised `LayoutMismatchError`.

**Cause.** Only averaged tensors were converted.

**Fix.** Any tensor is converted if the local dtype holds its values exactly.

**Test.** `test_float32_site_loads_16_bit_tensors_that_are_not_averaged` in python/tests/test_site_loop_start.py.

**Cost.** None.
