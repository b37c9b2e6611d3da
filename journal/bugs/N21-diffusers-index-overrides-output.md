# N21: an old diffusers index hid the fetched file

**Found by** an independent test of clients, by a model.

**Symptom.** `fetch DIR/diffusion_pytorch_model.safetensors` exited 0 beside an index of that stem, and diffusers loaded the old shards.

**Cause.** A file output ignored its directory, and diffusers prefers an index.

**Fix.** `fetch` refuses that output, and names the index to delete.

**Test.** tests/test_checkpoint_directories.py, `test_output_that_a_diffusers_index_overrides_is_refused`.

**Cost.** None.
