# M31: a BOOL tensor that became F32 stayed copied

**Found by** an independent test of the client, by a model.

**Symptom.** After `--new-layout`, the result had the lowest site's tensor instead of the mean.

**Cause.** A new layout inherited every copied name, also those that were copied only for their dtype.

**Fix.** A name is inherited only if its old dtype could have been averaged, or its new one cannot.

**Test.** `test_tensor_that_was_copied_for_its_dtype_is_averaged_as_float`, which fails on 0.3.0.

**Cost.** None.
