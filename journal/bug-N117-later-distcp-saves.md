# N117: `submit DIR` missed two kinds of later `.distcp` save

**Found by** an independent test of [N101](bug-N101-later-distcp-save.md)'s fix, by a model.

**Symptom.** The untrained model was sent beside a save of only a few tensors, and beside one of `{**model_state, "optimizer": state}`.

**Cause.** Only 16 names were searched for. And beside an optimizer, a name counts only at the end of a dotted key, because an optimizer's own save has
each name as a string of its own.

**Fix.** Every name is searched for. The second kind stays open, and no fix was tried: it needs a parser of the pickle's keys.

**Test.** `test_later_distcp_save_of_one_tensor_is_refused` in tests/test_checkpoint_directories.py, and an expected failure in
tests/known_issues/test_checkpoint_directories.py.

**Cost.** One more copy of the names in memory.
