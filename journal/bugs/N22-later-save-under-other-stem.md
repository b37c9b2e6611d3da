# N22: `submit DIR` ignored a trained file after an unchanged fetch

**Found by** an independent test of clients, by a model.

**Symptom.** When `fetch` found a sharded directory current, `submit DIR` later ignored `trained.safetensors` and sent the untrained model.

**Cause.** The check depended on a mark that only a written index has.

**Fix.** One rule now covers `submit` and `model publish`: a directory is refused if, after its checkpoint, the same tensors were saved under another
stem or in a subdirectory, or a library's pickle file was saved with any variant.

**Test.** tests/test_checkpoint_directories.py, `test_later_save_is_refused`; `test_earlier_saves_and_training_state_are_ignored` guards the other
side.

**Cost.** A directory with a later copy of its tensors, such as a second adapter, needs the file's name. The subdirectories are listed.
