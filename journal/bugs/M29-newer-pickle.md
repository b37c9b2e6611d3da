# M29: a newer `.bin` file was ignored

**Found by** an independent test of the client's files, by a model.

**Symptom.** `model publish` ignored any newer `.bin` file, and so did `submit` beside a newer unrelated safetensors file.

**Cause.** A publish made no check, and `submit` compared with the newest safetensors file instead of the selected checkpoint.

**Fix.** One rule now covers `submit` and `model publish`: a directory is refused if, after its checkpoint, the same tensors were saved under another
stem or in a subdirectory, or a library's pickle file was saved with any variant.

**Test.** tests/test_checkpoint_directories.py, `test_later_save_is_refused`; `test_earlier_saves_and_training_state_are_ignored` guards the other
side.

**Cost.** A directory with a later copy of its tensors, such as a second adapter, needs the file's name. The subdirectories are listed.
