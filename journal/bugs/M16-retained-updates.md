# M16: ranks retained refused updates

**Found by.** An independent test of the Python package, by a model.

**Symptom.** After aborts, a rank held 9 copies of its shard instead of 3.

**Cause.** The frame that raised the ranks' common error had it in a variable. That cycle kept all callers' frames until a garbage
collection.

**Fix.** Another function builds the error.

**Test.** `test_error_of_the_ranks_retains_no_update` in python/tests/test_ranks.py.

**Cost.** None.
