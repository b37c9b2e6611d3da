# N823: frozen parameters and prompt tuning failed under DeepSpeed

**Found by** an independent test of sites, by a model.

| Symptom | Cause | Fix |
|---|---|---|
| ZeRO 3 in BF16 with LoRA raised `KeyError` at the first load | Stage 3 links frozen parameters to the optimizer too | A parameter has masters only if the optimizer has its position |
| All ranks hung if one had only masters that the cluster freezes | That rank skipped a collective call | [The names decide the calls](../deepspeed-masters.md), not a rank's parts |
| Prompt tuning was refused as untrained, or failed under ZeRO 3 and FSDP2 | PEFT's state dict has a lookup of the prompt, which is a copy | The adapter lists the parameter itself, for prompt tuning and for prefix tuning without a projection |

**Cost.** None.

**Tests.** The kinds `frozen`, `lora` and `prompt` of `test_restarted_site_trains_like_one_plain_process`, and `test_deepspeed_engines_follow_each_load`, in python/tests/test_site_loop_engines.py.
