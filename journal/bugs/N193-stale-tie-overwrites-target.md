# N193: `fetch_into` followed a stale tie into the wrong tensor

**Found by** a model that followed a lead about stale metadata.

**Symptom.** A model stored `head` and `wte` with different values, and its metadata still tied them. A target with only `wte` received the values of `head`, without an error.

**Cause.** Both tensors were bound to the one target. The read-back that checks shared memory covered only names that the target has.

**Fix.** It covers every target that receives several tensors. A tensor that would go to a skipped frozen one is refused.

**Test.** `test_target_with_one_name_of_a_stale_tie_is_refused` in python/tests/test_tensors.py.

**Cost.** The slices of such a target are read back once.
