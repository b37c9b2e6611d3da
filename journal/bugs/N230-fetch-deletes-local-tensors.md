# N230: `fetch DIR` deleted a site's own tensors

**Found by** an independent test of 0.6.0, by a model.

**Symptom.** The cluster averaged 6 of a checkpoint's 10 tensors. The fetch exited 0, and the other 4 were gone.

**Cause.** [The check](N208-part-with-other-names.md) only compared counts, to allow the buffers and tied copies of a download.

**Fix.** Each tensor in the replaced files must be in the result: under its name, one prefix for all names, a tie, or as a part of fused experts. The exceptions are
the constant buffers that transformers no longer saves, and shards that an earlier fetch wrote. The check is repeated after the download, which can take minutes.

**Rejected.** Copying the other tensors into the output: `submit` would refuse that directory, and under another name they could be stale copies that a library prefers.
Matching the remaining names by shape: a site's own head has the shape of the cluster's.

**A wrong first attempt** took any matrix that equals a replaced one for a tied copy, and so deleted equal layers. That now applies only to `lm_head` and `embed_tokens`.

**Test.** `test_fetch_deletes_no_local_tensor`, `test_fetch_deletes_no_local_shard_of_a_fetched_index`, `test_fetch_deletes_no_tensor_that_is_saved_during_its_download` and
`test_fetch_replaces_tied_copies_and_constant_buffers` in tests/test_checkpoint_directories.py, which fail with 0.6.0.

**Cost.** A download with an unused head or renamed tensors is refused, and so is a library's save after a change of the model that removes tensors. Delete its weights once.
