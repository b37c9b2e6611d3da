# N833: A tokenizer's `.spm` files counted as a later save

**Found by** an independent test of the client, by a model.

**Symptom.** `submit DIR` refused a small adapter beside Marian's tokenizer, and `model publish DIR` refused a directory that `fetch` had just written.

**Cause.** The check had its own, shorter list of tokenizer names.

**Fix.** No name that can be published with a model counts, unless the file starts like a format for tensors.

**Cost.** None.

**Test.** `test_later_logs_and_tokenizers_are_ignored` in tests/test_checkpoint_directories.py.
