# N950: ZeRO's `round_robin_gradients` scrambled the model

**Found by** an independent test of the fix of N822, by a model.

**Symptom.** With two ranks, one step moved two thirds of the values by up to 1.05, without an error. Release 0.7.0 was right if the module had the cluster's dtype. With a float32 cluster, it scrambled the module and trained on that.

**Cause.** DeepSpeed 0.20 lays out a group in round-robin order, and computes `_hp_mapping` in the original order. The copy and its check both used those links.

**Fix.** A parameter is a view of its group's flat buffer, and the masters are a partition of a buffer with the same layout. The range now follows from `storage_offset()`.
The loop also gathers the masters itself, because `get_full_hp_param` uses the links.
An independent test of that fix, by a model, passed a submodule without a link on one rank. The loop then takes the partition from the engine, and refuses to gather unless the ranks have every value.

**Cost.** None. The gather has half the bytes.

**Tests.** `test_restarted_site_trains_like_one_plain_process[zero2-offload]` and `test_deepspeed_engines_follow_each_load` in python/tests/test_site_loop_engines.py have the option, as has `test_submodule_keeps_its_masters_and_its_mask`.
