# N161: `submit DIR` misses later saves with other tensor names (open)

**Found by** an independent test of [N127](bug-N127-later-saves-under-any-name.md)'s fix, by a model.

**Symptom.** The untrained model was sent beside a save of a compiled model, of a named adapter, of LLaVA in its original format, and of a whole module as `trained.pt`.
So it was beside Accelerate's state in a subdirectory after a PEFT save.

**Cause.** Safetensors files are compared by exact names. The exception for PEFT's further adapters covers every file of a subdirectory without a model card.

**Untested fix.** Count any later file with a library's stem, and limit the exception to `adapter_model.*` beside an `adapter_config.json`.

**Test.** The expected failure in tests/known_issues/test_checkpoint_directories.py, for the compiled model.
