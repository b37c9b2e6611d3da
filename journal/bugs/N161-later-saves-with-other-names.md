# N161: `submit DIR` missed later saves with other tensor names

**Found by** an independent test of [N127](N127-later-saves-under-any-name.md)'s fix, by a model.

**Symptom.** The untrained model was sent beside a save of a compiled model, of a named adapter, of LLaVA in its original format, and of a whole module as `trained.pt`.
So it was beside Accelerate's state in a subdirectory after a PEFT save.

**Cause.** Safetensors files were compared by exact names. The exception for PEFT's further adapters covered every file of a subdirectory without a model card.

**First fix.** Wrappers' attributes and a LoRA adapter's name are ignored, and the exception covers only `adapter_model.safetensors`.

**Second fix.** Shapes identify a renamed model. Under a library's stem, over half of them suffice in a save of [the model's size](N207-unrelated-model-is-refused.md), because libraries also fuse tensors. Any other safetensors or `torch.save` file needs
all of them, each with the last component of its name, which an optimizer's state lacks. A pickled module counts if its strings include all components of a tensor's name.

**Evidence.** We built 322 classes of transformers on the meta device, and compared their live and original formats. In 35, no name is common to both.
In each of these, and in both directions, at least 63% of the shapes outside the experts are common.

**Rejected.** Comparing names from the layer's index on missed 8 of the 35. Counting every later `model.safetensors` would refuse a directory with a second model, as in [N163](N163-other-state-is-refused.md).

Both fixes missed `.distcp` and `.npz` saves with other names, and a renamed part of the model.

**Fix.** [Sizes and times decide](../later-saves.md), and no content is read.

**Test.** `test_later_npz_archive_is_refused` and `test_later_file_of_a_comparable_size_is_refused_for_any_content` in tests/test_checkpoint_directories.py, which fail with 0.6.0,
and python/tests/test_later_saves.py with real saves.

**Cost.** A later second model is refused.
