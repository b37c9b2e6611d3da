# N167: A restarted `skip_frozen` loop failed after a change of the model that kept the frozen tensors

**Found by** an independent test of [N131](N131-restart-forgets-first-model.md)'s fix, by a model.

**Symptom.** After `model publish --slices`, a site with an int8 backbone raised `LayoutMismatchError` at every restart.

**Cause.** The loop compared the model's origin, which also changes with the slice count and the metadata.

**Fix.** It compares a digest of the frozen tensors' layout and slices, which `--slices` does not affect. After a real change, the error names the file to delete.

**Test.** `test_quantized_site_restarts_until_the_frozen_values_change` in python/tests/test_site_loop_start.py.

**Cost.** A change of the model after one of the aggregator count divides equal values into other slices, and still counts as new values.

**A regression of the first fix**, which an independent test, by a model, found: a loop kept its own values of a tensor that a publish had newly tied to an unchanged frozen one.
The digest now covers those ties (`test_skip_frozen_loop_loads_a_tensor_that_is_newly_tied_to_a_frozen_one`).
