# N160: `fetch --skip-frozen` deleted frozen tensors that its output has under other names

**Found by** an independent test of [N141](N141-skip-frozen-onto-downloaded-model.md)'s fix, by a model.

**Symptom.** Mixtral's frozen experts, saved in the original format, were deleted, and the library initialized them at random.

**Cause.** The check looked for the frozen tensors' names.

**Fix.** A directory whose index `fetch` did not write, or a file beside `config.json`, is refused if it has any tensor that is neither updated nor tied.

**Test.** `test_skip_frozen_deletes_no_renamed_frozen_tensor` in tests/test_checkpoint_directories.py.

**Cost.** Such a checkpoint of an earlier layout is refused too.

**A regression of the first fix**, which an independent test, by a model, found: a second fetch to a flat vector beside a `config.json` was refused
(`test_skip_frozen_replaces_a_flat_vector_beside_a_configuration`).
