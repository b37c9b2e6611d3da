# N937: an FSDP2 Trainer site could not restart from its own checkpoint

**Found by** an independent test of clients, by a model.

| Trigger | Cause | Fix |
|---|---|---|
| LoRA with activation checkpointing | PEFT does not shard the loaded adapter of a wrapped module, so `load_state_dict` mixes tensors and DTensors | A hook shards them during the resume. Checkpoints of 0.7.0 load too |
| A trainable parameter that has had no gradient | PyTorch requires an optimizer state for each | The checkpoint has zeros for it, which is where Adam and SGD begin |

**Cost.** The checkpoint has the state of unused parameters.

**Tests.** `fsdp2-lora-checkpointing` and `fsdp2-unused` of `test_restarted_site_trains_like_one_plain_process` in python/tests/test_trainer.py.

**Not a bug of the loop.** T5 fails under FSDP2 because Accelerate 1.16 shards `shared` apart from the two `embed_tokens`, which unties them. The loop refuses that model before its first step.
