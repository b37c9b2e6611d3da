# N283: `fetch DIR` refused a save with a copy of the tied embedding

**Found by** an independent test of the clients, by a model. No release had it.

**Symptom.** `submit` accepted a Whisper model that was saved from a gathered state dict, and the next `fetch` refused to delete its `proj_out.weight`.

**Cause.** [N230](N230-fetch-deletes-local-tensors.md)'s fix took a copy for a tie only under the names `lm_head` and `embed_tokens`.

**Fix.** A copy of a replaced matrix also counts if its row count is the `vocab_size` of `config.json`.

**Test.** `test_gathered_state_dict_with_a_copy_of_the_embedding_is_replaced` in python/tests/test_resumption.py.
