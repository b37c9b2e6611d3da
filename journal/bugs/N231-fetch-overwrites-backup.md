# N231: `fetch DIR` overwrote a lone `backup.safetensors`

**Found by** an independent test of 0.6.0, by a model. A review of the fix found the same for `model.backup.safetensors` and `model.ema.safetensors`.

**Symptom.** The fetch exited 0, and the file had the round's values.

**Cause.** Beside a `config.json`, the only file with the model's tensors counted as the checkpoint. Any variant of a library's stem did too.

**Fix.** `fetch DIR` replaces only a library's stem, with no variant or that of a precision, or the file that `config.json` names as `transformers_weights`. Otherwise it refuses.

**Rejected.** Writing `model.safetensors` beside the file: a program that loads `consolidated.safetensors` would train from the previous round.

**Test.** `test_fetch_replaces_a_file_of_another_name_only_if_it_is_the_output` in tests/test_checkpoint_directories.py, which fails with 0.6.0.

**Cost.** Such a file must be named as the output. A sharded checkpoint under another stem cannot be replaced in place.
