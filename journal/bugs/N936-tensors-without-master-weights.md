# N936: a BF16 tensor without master weights kept a DeepSpeed site out of a float32 cluster

**Found by** an independent test of clients, by a model.

**Symptom.** BART under ZeRO 3 raised `LayoutMismatchError` for the buffer `final_logits_bias`. Any parameter without gradients did too.

**Cause.** Only master weights are as wide as the cluster's tensors.

**Fix.** Beside master weights, the loop rounds buffers and parameters without gradients as it loads them. It submits their change, or the base's value of each unchanged element, so the cluster's values keep their precision.
The first fix missed tensors with `--copy`, which the site then rounded for everyone. An independent test of that fix, by a model, found it.
The second added the change to the base, which turned a mask of `-inf` into NaN. Another such test found that.

**Cost.** None.

**Tests.** `test_submodule_keeps_its_masters_and_its_mask` and `test_deepspeed_engines_follow_each_load` in python/tests/test_site_loop_engines.py.
