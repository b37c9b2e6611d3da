# N48: `--freeze` or `--copy` on a float32 result still changed the model's dtypes

**Found by.** An independent test of the client, by a model.

**Symptom.** Under `--output-dtype f32`, the newly frozen or copied tensor became F32, and moving the freeze made all averaged tensors F32.
The sites then got `layout_mismatch`.

**Cause.** The fix of L26 changed only the layout, so it could restore only averaged tensors, and only if all were F32 in the file.

**Fix.** Each tensor gets its earlier 16-bit dtype, and the publish converts its bytes as it reads them. `verify` does the same for that
round.

**Test.** `test_freezing_or_copying_other_tensors_of_a_float32_result_keeps_their_dtypes` in tests/test_publish_conflicts.py, which fails
with 0.4.0.

**Cost.** A tensor that becomes frozen or copied is rounded to 16 bits. `--new-layout` keeps it F32.
