# N96: Under `skip_frozen`, the site loop trained from its own values of newly frozen tensors

**Found by.** An independent test of the client, by a model.

**Symptom.** After a publish that froze, replaced or resized a tensor, the loop never loaded it, and the update committed.

**Cause.** The option applied to every model, although the site can have loaded only the first one's frozen tensors.

**Fix.** After a change of the model or a resize, the loop downloads the frozen tensors, unless no rank has any.

**Test.** `test_skip_frozen_loads_the_frozen_tensors_of_a_later_model` in python/tests/test_site_loop_start.py, which fails with 0.4.0.

**Cost.** Each change of the model downloads them once, also if they are unchanged. A site that has only some then gets
`LayoutMismatchError`. A narrower dtype is [N123](N123-narrower-frozen-dtype.md).
