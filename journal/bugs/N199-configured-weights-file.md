# N199: `fetch DIR` ignored the weights file that `config.json` names

**Found by** an independent test of the clients, by a model.

**Symptom.** With `transformers_weights` set to `custom.safetensors`, `fetch` replaced `model.safetensors`, and `from_pretrained` loaded the old model.

**Cause.** The output was chosen by file names alone, as in [N134](N134-fetch-beside-loaded-pickle.md).

**Fix.** The fetch is refused unless that entry names the file or index that it writes.

**Test.** `test_fetch_is_refused_if_the_configuration_names_other_weights` in tests/test_checkpoint_directories.py.

**Cost.** None.

**Not changed.** The same test renamed the only checkpoint to `backup.safetensors`, and `fetch` replaced it. That is the documented rule: nothing tells
such a backup from a checkpoint with a stem of its own, whose loader would miss a result under another name.

**Two gaps of the first fix**, which an independent test, by a model, found: `./model.safetensors` counted as another file, and a configuration with Python's `Infinity` or `NaN` was ignored.
