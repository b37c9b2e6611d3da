# N289: A later save of under a tenth of the checkpoint was not noticed

**Found by** the author of [the rule by size](../later-saves.md), a model. 0.6.0 found such a save by its tensor names.

**Symptom.** A site saves only its trained head as `head.pt` beside a checkpoint that is not the round's base. `submit DIR` sent that checkpoint and exited 0.

**Cause.** Only the size decided, because small tensor files that follow the model are ordinary, such as statistics and losses.

**Fix.** A small file also counts if its header names a tensor with the last component of one of the checkpoint's names. That covers `model.head.state_dict()`, whose names are `weight` and `bias`, any prefix, and a pickled module.
The names come from a safetensors header, the strings in the first 8 MiB of a pickle, or the directory in the last 8 MiB of an `.npz` file, so [no list of members](N169-large-archive-exceeds-memory.md) is held in memory.

**Since 0.8.0** no names are read. They missed a bare `.npy`, `torch.export`, a text pickle and any save under other keys. A newer file counts at any size if its extension or its signature is that of a
format for tensors, unless it is named like training state. The cost is that a saved vector of losses is refused too, and the checkpoint's file must be named.

**Limit.** A small save in an unknown format, a hidden one, and one with an earlier time pass.

**Test.** `test_later_save_of_a_small_part_of_the_model_is_refused` in python/tests/test_later_saves.py, and `test_later_save_of_one_small_tensor_is_refused` in tests/test_checkpoint_directories.py.
