# N208: `fetch DIR` replaced a whole model with a part that has other names

**Found by** an independent test of [N194](N194-skip-frozen-deletes-tied-tensor.md)'s fix, by a model.

**Symptom.** A last layer with a new head, or with another prefix, replaced a checkpoint of 24 tensors.

**Cause.** The check required all of the model's names, so that a checkpoint with separate experts would not count as larger.

**Fix.** It counts the tensors without the experts, whatever their names.

**Test.** `test_fetch_counts_the_tensors_of_a_checkpoint_without_its_experts` in tests/test_checkpoint_directories.py.

**Cost.** A quantized checkpoint with several tensors for each layer can be refused too.

In 0.7.0, [a rule for each tensor](N230-fetch-deletes-local-tensors.md) replaced the count and its tests.
