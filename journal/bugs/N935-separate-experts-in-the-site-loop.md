# N935: a Trainer site could not join a cluster with Mixtral's saved tensors

**Found by** an independent test of clients, by a model.

**Symptom.** `LayoutMismatchError` before the first step, for the default output of `save_pretrained`.

**Cause.** transformers stacks a layer's experts in memory and saves them separately, and the loop matched by name.

**Fix.** The loop also presents such a model with separate experts, which are views of the stacked tensor, of FSDP2's shard or of DeepSpeed's flat range. It takes whichever form has the cluster's names.

**Cost.** The loop handles three tensors for each expert, so a cluster with stacked experts is faster.

**Test.** `test_stacked_experts_train_a_cluster_with_separate_ones` in python/tests/test_site_loop_engines.py.
