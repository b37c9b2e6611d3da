# N126: `fetch --skip-frozen` deleted the frozen tensors of a directory that `submit` would refuse

**Found by** an independent test of the clients, by a model.

**Symptom.** Beside a saved `update.safetensors`, or with both a single file and an index, the fetch exited 0, and the library initialized the frozen tensors at random.

**Cause.** [N51](N51-skip-frozen-deletes-tensors.md)'s check opened the directory as an update, and passed if that failed.

**Fix.** It reads the files that the fetch would replace, and their index.

**Test.** `test_skip_frozen_deletes_no_frozen_tensor_of_a_directory_that_submit_refuses` in tests/test_checkpoint_directories.py.

**Cost.** None.
