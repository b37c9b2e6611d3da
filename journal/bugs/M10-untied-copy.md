# M10: the site loop ignored a tied copy that differed

**Found by.** An independent test of the Python package, by a model.

**Symptom.** The training of an output embedding that had lost its tie was silently dropped.

**Cause.** An update took the first of the names.

**Fix.** `submit` compares checksums of separate copies, across ranks too, and raises `LayoutMismatchError`.

**Test.** `test_separate_copy_of_a_tied_tensor_must_stay_equal` in python/tests/test_site_loop_start.py.
`test_loop_compares_tied_copies_across_ranks` in python/tests/test_ranks.py.

**Cost.** One more read of the copies in each iteration.
