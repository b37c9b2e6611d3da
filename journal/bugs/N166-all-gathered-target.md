# N166: `fetch_into` wrote FSDP2's all-gathered copies

**Found by** an independent test of [N125](N125-captured-fsdp2-state-dict.md)'s fix, by a model.

**Symptom.** After an evaluation, a fetch into `named_parameters()` succeeded, and the first backward pass returned the module to its old weights.

**Cause.** Such a module lists its all-gathered copies, and only the shards were recognized.

**Fix.** A target in the memory of those copies raises `InvalidInputError`.

**Test.** `test_fsdp2_module_uses_the_round_in_its_captured_state_dict` in python/tests/test_ranks.py.

**Cost.** The program must use `state_dict()`, or call `reshard()` first.

**A variant**, which an independent test, by a model, found: with an integer `reshard_after_forward`, the module lists copies that are sharded over fewer ranks.
Those are refused too (`test_fetch_into_refuses_the_post_forward_shards_of_fsdp2`).
