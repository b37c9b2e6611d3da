# N289: A later save of under a tenth of the checkpoint was not noticed

**Found by** the author of [the rule by size](../later-saves.md), a model. 0.6.0 found such a save by its tensor names.

**Symptom.** A site saves only its trained head as `head.pt` beside a checkpoint that is not the round's base. `submit DIR` sent that checkpoint and exited 0.

**Cause.** Only the size decided, because small tensor files that follow the model are ordinary, such as statistics and losses.

**Fix.** A small file also counts if its header names a tensor with the last component of one of the checkpoint's names. That covers `model.head.state_dict()`, whose names are `weight` and `bias`, any prefix, and a pickled module.
The names come from a safetensors header, the strings in the first 8 MiB of a pickle, or the directory in the last 8 MiB of an `.npz` file, so [no list of members](N169-large-archive-exceeds-memory.md) is held in memory.

**Limit.** A small save without such a name, as of one bare tensor, has the same form as a vector of losses.

**Test.** `test_later_save_of_a_small_part_of_the_model_is_refused` in python/tests/test_later_saves.py.
