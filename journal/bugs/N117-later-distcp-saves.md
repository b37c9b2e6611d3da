# N117: `submit DIR` missed some later `.distcp` saves

**Found by** an independent test of [N101](N101-later-distcp-save.md)'s fix, by a model.

**Symptom.** The untrained model was sent beside a save of only a few tensors, and beside one of `{**model_state, "optimizer": state}`.

**Cause.** Only 16 names were searched for. And beside an optimizer, a name counted only at the end of a dotted key, because an optimizer's own save has
each name as a string of its own.

**Fix.** Every name is searched for, and only among the flattened keys, which precede the field `planner_data`. The optimizer's strings follow it, so they
need no special case. The file is read as a stream, without the limit of 32 MiB. The `__RANK.metadata` files of `use_collectives=False` count too.

A pickle library was not used: the metadata has an object for each chunk of each rank, and a parsed tree of those has no memory bound.

**Test.** `test_later_distcp_save_of_the_model_is_refused` and `test_later_distcp_save_of_one_tensor_is_refused` in tests/test_checkpoint_directories.py.
Eight forms of real PyTorch saves were also tried.

**Cost.** Two more copies of the names in memory.

**Superseded** in 0.7.0 by [a rule that reads no content](../later-saves.md), which has its own tests.
