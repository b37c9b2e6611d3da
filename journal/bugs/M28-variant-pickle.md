# M28: `submit DIR` ignored a newer `.bin` file with a variant

**Found by** an independent test of the client's files, by a model.

**Symptom.** `submit DIR` sent older safetensors although `pytorch_model.fp16.bin` was newer.

**Cause.** The check had three fixed file names.

**Fix.** One rule now covers `submit` and `model publish`: a directory is refused if, after its checkpoint, the same tensors were saved under another
stem or in a subdirectory, or a library's pickle file was saved with any variant.

**Failed or rejected.** Every newer `.bin` or `.pt` file cannot count, because trainers save their own state after the weights.

**Test.** tests/test_checkpoint_directories.py, `test_later_save_is_refused`; `test_earlier_saves_and_training_state_are_ignored` guards the other
side.

**Cost.** A directory with a later copy of its tensors, such as a second adapter, needs the file's name. The subdirectories are listed.
