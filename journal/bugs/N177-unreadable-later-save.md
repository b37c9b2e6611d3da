# N177: `submit DIR` ignored a later save that it could not read

**Found by** an independent test of the clients, by a model.

**Symptom.** The untrained model was committed beside another user's `checkpoint-500/model.safetensors`, and beside a truncated save.

**Cause.** Every error in the search counted as no match, as in [N176](N176-fetch-replaces-unreadable-checkpoint.md).

**Fix.** A later file or directory that cannot be read is refused. A file without a save's extension must also have half the model's size, so that another user's log is
no obstacle. A truncated safetensors file counts with its header, and a truncated `torch.save` file with its first 4 MiB.

**Test.** `test_later_save_that_is_unreadable_is_refused` in tests/test_unreadable_files.py, and `test_truncated_later_save_is_refused` in tests/test_checkpoint_directories.py.

**Cost.** An unreadable later `optimizer.safetensors` is refused too. An unreadable directory counts by its own time, because `lost+found` must not count, so a file that is rewritten in it is not noticed.

**Superseded** in 0.7.0 by [a rule that reads no content](../later-saves.md), which has its own tests.
