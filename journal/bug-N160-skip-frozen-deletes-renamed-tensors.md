# N160: `fetch --skip-frozen` deletes frozen tensors that its output has under other names (open)

**Found by** an independent test of [N141](bug-N141-skip-frozen-onto-downloaded-model.md)'s fix, by a model.

**Symptom.** Mixtral's frozen experts, saved in the original format, were deleted, and the library initialized them at random.

**Cause.** The check looks for the frozen tensors' names.

**Untested fix.** Refuse an output with any tensor that is not an updated one.

**Test.** The expected failure in tests/known_issues/test_checkpoint_directories.py.
