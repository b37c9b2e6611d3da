# N952: a transposed view that was declared as a tie got transposed values

**Found by** an independent test of clients, by a model, as a lead. `safetensors.torch.save_model`, which it suspected, fails on such a model by itself.

**Symptom.** With `tied=` or metadata that ties a square matrix to its transpose, `fetch_into` left the stored tensor transposed, without an error.

**Cause.** Both names got the same bytes, and the last write won. Shared memory was compared only between different stored tensors.

**Fix.** `fetch_into` and `SiteLoop` refuse different, overlapping views of one stored tensor before they write.

**Cost.** None.

**Test.** `test_transposed_view_that_is_declared_as_a_tie_is_refused` in python/tests/test_site_loop_ties.py.
