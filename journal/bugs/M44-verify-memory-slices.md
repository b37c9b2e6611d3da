# M44: The memory of `verify` grew with sites times slices

**Found.** An independent test of the scale, by a model. `verify` of 1,800 sites and 4,096 slices took 379 MB.

**Cause.** It kept each site's digests of every slice until the end, to build the trees.

**Fix.** Slices are replayed in batches, and `RootHasher` folds each site's digests into the roots of its complete subtrees.

**Test.** `test_verify_of_1800_sites_and_4096_slices_stays_within_the_memory_bound` in `tests/test_verify_limits.py`, which
extrapolates from 66 sites.

**Cost.** Cores are idle at the end of each batch.
