# N289: A later save of under a tenth of the checkpoint is not noticed (open)

**Found by** the author of [the rule by size](../later-saves.md), a model. 0.6.0 found such a save by its tensor names.

**Symptom.** A site saves only its trained head as `head.pt` beside a checkpoint that is not the round's base. `submit DIR` sends that checkpoint and exits 0.
If the checkpoint is the base, the refusal of an unchanged update catches it.

**Why it is open.** Small tensor files that follow the model are ordinary, such as statistics and losses, and only their content tells them from a part of the model.

**Test.** The expected failure `test_later_save_of_one_small_tensor_is_refused` in python/tests/test_later_saves.py.
