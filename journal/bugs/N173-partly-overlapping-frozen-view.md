# N173: `skip_frozen` overwrote part of a frozen view

**Found by** an independent test of [N130](N130-skipped-tensor-overwritten.md)'s fix, by a model.

**Symptom.** With the frozen `wide[:, :4]` and the updated `wide[:, 2:]`, `fetch_into` succeeded and changed two frozen columns.

**Cause.** The check recognized an overlap only if the views had one start, or the first was dense.

**Fix.** It searches for a common byte, as `numpy.shares_memory` does. A site with PyTorch need not have NumPy, so the search is our own.
After 100,000 steps it assumes an overlap.

**Test.** `test_skip_frozen_refuses_strided_views_that_overlap_in_part` in python/tests/test_site_loop_start.py, and
`test_overlap_of_strided_views_agrees_with_numpy` in python/tests/test_tensors.py.

**Cost.** None for tensors with disjoint address ranges.
