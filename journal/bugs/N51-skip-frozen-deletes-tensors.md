# N51: `fetch --skip-frozen` deleted the frozen tensors of its output

**Found by.** An independent test of the client, by a model.

**Symptom.** The library initialized the missing tensors at random, and the site trained from those.

**Cause.** The part replaced the whole checkpoint like any other result.

**Fix.** The fetch is refused if its output has a frozen tensor. Without the option, it takes those from the output.

**Test.** `test_skip_frozen_deletes_no_frozen_tensor_of_its_output` in tests/test_checkpoint_directories.py, which fails with 0.4.0.

**Cost.** None.
