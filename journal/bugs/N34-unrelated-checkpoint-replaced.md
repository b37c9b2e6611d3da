# N34: `fetch` replaced a base model by an unprefixed adapter

**Found by** an independent test of the fix of M26, by a model.

**Symptom.** With a LoRA from `add_adapter` as the cluster's model, `fetch BASE_DIR` replaced all the base model's weights.

**Cause.** Such an adapter has none of PEFT's prefixes, and any checkpoint of the same kind was replaced.

**Fix.** A checkpoint is replaced only if it has a tensor of the result, apart from a prefix on either side, or if `fetch` wrote its index.

**Test.** tests/test_checkpoint_directories.py, `test_fetch_replaces_only_a_checkpoint_with_a_common_tensor`.

**Cost.** After a publish that renames every tensor, a site deletes its saved checkpoint before it fetches into that directory.
