# N123: Under `skip_frozen`, a loop with narrower frozen tensors failed after a change of the model

**Found by** a review of [N96](N96-skip-frozen-after-model-change.md)'s fix, by a model.

**Symptom.** A site that kept a float32 cluster's frozen tensors in BF16 raised `LayoutMismatchError` after `model publish --slices`.

**Cause.** The loop downloads the frozen tensors after each change of the model, and applied [N10](N10-narrower-dtype.md)'s rule to them.

**Fix.** Under `skip_frozen` they are rounded to the site's float dtype. They are in no update, so that rounding is never committed.

Unchanged values are [not downloaded](N167-unchanged-frozen-tensors-downloaded.md). A site that holds only
some frozen tensors, or holds them in a dtype that is no float, still gets the error that docs/site-loop.md describes.

**Test.** `test_skip_frozen_keeps_a_narrower_dtype_after_a_change_of_the_model` in python/tests/test_site_loop_start.py.

**Cost.** None.
