# M24: flat outputs had frozen tensors last

**Found by** an independent test of the client's files, by a model.

**Symptom.** With frozen tensors, a `.npy` or `.f32` output was permuted.

**Cause.** It was written in the result's order, in which frozen tensors follow the others.

**Fix.** Writing a flat vector and reading one as a reference share one map in name order.

**Test.** tests/test_checkpoint_directories.py, `test_flat_output_has_frozen_tensors_in_name_order`.

**Cost.** None.
