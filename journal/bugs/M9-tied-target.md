# M9: a tied target accepted two different tensors

**Found by.** An independent test of the Python package, by a model.

**Symptom.** `fetch_into` and `SiteLoop` reported a round that the model did not hold.

**Cause.** Memory that two names share was written with one of the tensors, and the other was ignored.

**Fix.** Where the memory of two stored tensors overlaps, also as a transposed view, they are read back after the write. A difference raises
`LayoutMismatchError`, and the loop calls `resize` first.

**Not done.** Comparing during the download fails, because the two tensors arrive in any order and on different ranks.

**Test.** `test_tied_target_takes_only_equal_tensors` in python/tests/test_site_loop_start.py.

**Cost.** One more read of such tensors.
