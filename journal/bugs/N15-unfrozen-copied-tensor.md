# N15: A `--copy` tensor was averaged after it had been frozen

**Found.** An independent test of the clients, by a model. After `--freeze codebook` and then `--new-layout`, a round gave the
mean 1.5 instead of the lowest site's 1.

**Cause.** The copied names came from the tensors that are not frozen. Every frozen tensor is stored as bytes, so the model did
not show which had been copied.

**Fix.** The metadata of the frozen layout, which was always empty and which no output repeats, marks them. A new field would have
needed a feature version. A tensor that 0.3.0 froze has no mark, and needs `--copy` when it is unfrozen.

**Test.** `test_copied_tensor_is_still_copied_after_it_was_frozen` in `tests/test_frozen_tensors.py`, which fails with 0.3.0.

**Cost.** None.
