# N280: DeepSpeed and FSDP resumed without the round that was fetched into their checkpoint

**Found by** an independent test of the clients, by a model.

**Symptom.** `fetch DIR` replaced `model.safetensors` and exited 0. DeepSpeed then loaded the site's earlier weights.

**Cause.** Trainer resumes under DeepSpeed from `global_step*`, and under FSDP from `pytorch_model_fsdp*`. The rules for directories were those of `from_pretrained`.

**Fix.** `fetch DIR` refuses a directory with FSDP's copy, or with the subdirectory that DeepSpeed's file `latest` names. The copies are pickles, with master weights, so it cannot replace them.

**Test.** `test_checkpoint_with_the_weights_of_an_engine_is_refused` in python/tests/test_resumption.py. The wrong resume was run with DeepSpeed; for FSDP it follows from Trainer's source.

**Cost.** A program that fetches into such a checkpoint and calls `from_pretrained` must use another directory, or name the file.
