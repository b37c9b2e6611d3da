# M18: an iteration without `submit` did not decline its round

**Found by.** An independent test of the Python package, by a model.

**Symptom.** Under staleness the loop repeated the iteration at once, and after a `break` the round waited for its cutoff.

**Cause.** The decline ran only for a round that was already open, and only if the iterator was resumed.

**Fix.** The loop remembers the round, starts no iteration until it has declined it, and also declines it, if open, when the block ends.

**Test.** `test_each_iteration_without_submit_declines_one_round` in python/tests/test_site_loop_start.py.

**Cost.** None.
