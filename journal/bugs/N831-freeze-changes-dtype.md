# N831: `--freeze` of a fetched BF16 result made the model BF16

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** The publish exited 0, and the sites' float32 updates were then refused.

**Cause.** `--freeze` and `--copy` imply a new layout, which took the file's dtypes.

**Fix.** Without an explicit `--new-layout`, a floating-point tensor of the same shape must keep its dtype. The error names `fetch --dtype f32`.

**Cost.** Freezing and changing dtypes in one publish needs both options.

**Test.** `test_freeze_changes_no_dtype_unasked` in tests/test_model_file_changes.py.
