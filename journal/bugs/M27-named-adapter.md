# M27: `submit DIR` ignored a named adapter

**Found by** an independent test of the client's files, by a model.

**Symptom.** `submit DIR` uploaded the untrained adapter when PEFT had saved a named one in a subdirectory.

**Cause.** Only the directory's own files were considered.

**Fix.** One rule now covers `submit` and `model publish`: a directory is refused if, after its checkpoint, the same tensors were saved under another
stem or in a subdirectory, or a library's pickle file was saved with any variant.

**Failed attempts.** An independent test broke the first rule three times. It refused to resume an offered update after training had saved a
checkpoint: the check now ends with the offer. It refused one PEFT save of two adapters: the model card, which PEFT writes first, now shows that both
belong to one save. And it missed a pickle file in a subdirectory.

**Test.** tests/test_checkpoint_directories.py, `test_later_save_is_refused`; `test_earlier_saves_and_training_state_are_ignored` guards the other
side.

**Cost.** A directory with a later copy of its tensors, such as a second adapter, needs the file's name. The subdirectories are listed.

**Superseded** in 0.7.0 by [a rule that reads no content](../later-saves.md), which has its own tests.
