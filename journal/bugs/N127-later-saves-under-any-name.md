# N127: `submit DIR` missed later saves under names that it did not know

**Found by** an independent test of the clients, by a model.

**Symptom.** The untrained model was sent beside a later shard that the index does not list, `pytorch_lora_weights.bin`, `pytorch_model_fsdp.bin` or `model.npz`.

**Cause.** An unlisted shard counted as part of the checkpoint, and pickle files were known only by four stems.

**Fix.** The content decides. Each later safetensors file, `.npz` archive and zip archive of `torch.save` is searched for the model's tensor names. In a pickle,
a name counts only if a tensor follows it, so an optimizer's state does not. The stems remain for pickles without readable names, such as a whole module's.

**Test.** `test_later_save_is_refused` and `test_later_npz_archive_is_refused` in tests/test_checkpoint_directories.py, and python/tests/test_later_saves.py with real saves.

**Cost.** Up to 64 MiB are read for each later archive. A later copy with equal values, or a later moving average, is refused too: name the file to send.

**Superseded** in 0.7.0 by [a rule that reads no content](../later-saves.md), which has its own tests.
