# N101: `submit DIR` ignored a later save in `.distcp` files

**Found by.** A review of the fix of N50, by a model.

**Symptom.** After `torch.distributed.checkpoint.save` into a subdirectory, in its default format, the untrained model beside it was sent.

**Cause.** The check for later saves knew only safetensors and the libraries' pickle files.

**Fix.** It looks for the model's tensor names in the save's `.metadata` pickle, without unpickling it. A save of only an optimizer is no
later save. Both were tried on real saves of PyTorch: the model alone and with its optimizer, and the optimizer alone.

[N117](N117-later-distcp-saves.md) and [N121](N121-deep-later-save.md) cover other forms and deeper saves.

**Test.** `test_later_distcp_save_of_the_model_is_refused` in tests/test_checkpoint_directories.py.

**Cost.** Up to 32 MiB are read for each later save.

**Superseded** in 0.7.0 by [a rule that reads no content](../later-saves.md), which has its own tests.
