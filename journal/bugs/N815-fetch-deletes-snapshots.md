# N815: `fetch` deleted a user's snapshots, or a whole vector

**Found by** an independent test of the client, by a model.

**Symptom.** `fetch DIR` deleted `model-1-of-3.safetensors`, which no index listed. `fetch out.npy --skip-frozen` replaced the whole model's vector by the shorter one. Both exited 0.

**Cause.** Any digits made a name a shard, where the libraries require five. The check for frozen tensors went by names, and a vector has none.

**Fix.** A file that no index lists is a shard only with five digits in both numbers. `--skip-frozen` refuses a vector that is longer than its result.

**Cost.** None.

**Test.** `test_fetch_deletes_no_numbered_snapshot` and `test_skip_frozen_replaces_no_vector_of_the_whole_model` in tests/test_checkpoint_directories.py.
