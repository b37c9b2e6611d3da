# N130: `skip_frozen` overwrote a frozen tensor in the memory of an updated one

**Found by** an independent test of the clients, by a model.

**Symptom.** A file with a tied embedding under both names was published with one name frozen. Sites with a tied module then trained another model than the cluster's.

**Cause.** The check of shared memory compared only the downloaded tensors.

**Fix.** `fetch_into` and the site loop raise `LayoutMismatchError` before any write. Interleaved views, which share no element, are accepted.

The publish stays legal: in a file, a tie looks like a frozen teacher that equals its student.

**Test.** `test_skip_frozen_refuses_a_frozen_tensor_in_the_memory_of_an_updated_one` in python/tests/test_site_loop_start.py.

**Cost.** One more call for the model's description if the target has tensors that share memory.
