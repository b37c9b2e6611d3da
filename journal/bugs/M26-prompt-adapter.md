# M26: a prompt adapter replaced a base model

**Found by** an independent test of the client's files, by a model.

**Symptom.** `fetch` of a prompt-learning adapter into a base model's directory replaced that model.

**Cause.** An adapter was recognized only by the prefix `base_model.model.` on all its tensors.

**Fix.** `prompt_embeddings`, and tuner tensors directly under `base_model.`, also identify an adapter.

**Failed or rejected.** Refusing every checkpoint without a common tensor name would also refuse a published model whose saved names lack the live
model's prefix.

**Test.** tests/test_checkpoint_directories.py, `test_prompt_adapter_replaces_no_whole_model`.

**Cost.** None.
