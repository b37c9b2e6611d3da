# N179: the site loop stopped loading a model that began to return copies

**Found by.** An independent test of the clients, by a model.

**Symptom.** A module had a `state_dict()` hook that calls `.cpu()` or `.contiguous()`, and the first iteration moved it to a device or to
`channels_last`. From then on the site trained on its own weights, and its updates were committed under the right base.

**Cause.** M2's check for copies ran once for each change of the cluster's model. The hook returned the tensors themselves at that time.

**Fix.** The check runs before each load, until it finds copies. `fetch_into` already checks in each call.

**Test.** `test_state_dict_that_begins_to_return_copies_is_loaded_or_refused` in python/tests/test_site_loop_start.py.

**Cost.** Two more calls of `state_dict()` and one more exchange between the ranks in each iteration. Not timed.
