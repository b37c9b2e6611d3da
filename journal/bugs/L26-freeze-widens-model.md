# L26: `--freeze` made a 16-bit model F32

**Found by** an independent test of restores, by a model.

**Symptom.** Under `--output-dtype f32`, a publish of an archive with `--freeze` exited 0, and the sites' F16 updates then got
`layout_mismatch`.

**Cause.** `--freeze` implies a new layout, which took the result's dtypes for the updates'.

**Fix.** Without an explicit `--new-layout`, a file with a result's dtypes leaves the 16-bit tensors of the same name and shape as they are.

**Test.** `test_freezing_a_float32_result_keeps_the_dtypes_of_updates`, which fails on 0.3.0.

**Cost.** To widen such a model, pass `--new-layout`.
