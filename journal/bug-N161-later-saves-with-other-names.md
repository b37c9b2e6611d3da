# N161: `submit DIR` misses later saves with other tensor names (open)

**Found by** an independent test of [N127](bug-N127-later-saves-under-any-name.md)'s fix, by a model.

**Symptom.** The untrained model was sent beside a save of a compiled model, of a named adapter, of LLaVA in its original format, and of a whole module as `trained.pt`.
So it was beside Accelerate's state in a subdirectory after a PEFT save.

**Cause.** Safetensors files were compared by exact names. The exception for PEFT's further adapters covered every file of a subdirectory without a model card.

**Partial fix.** Wrappers' attributes and a LoRA adapter's name are ignored, and the exception covers only `adapter_model.safetensors`.
Renamed tensors and the whole module stay open. Counting every later `model.safetensors` would refuse a directory with a second model, as in [N163](bug-N163-other-state-is-refused.md).

**Test.** `test_state_that_follows_a_peft_save_is_refused` in tests/test_checkpoint_directories.py, and the expected failure in tests/known_issues/test_checkpoint_directories.py, for renamed tensors.
