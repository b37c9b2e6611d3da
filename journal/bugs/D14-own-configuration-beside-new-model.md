# D14: A rewritten `config.json` stayed beside the weights of another model

**Found by** a review of the documented limits, by a model.

**Symptom.** `save_pretrained` had rewritten the fetched configuration, and the operator then changed the model. `fetch DIR` exited 0, and only listed the file as kept.

**Cause.** Nothing recorded which published file a site's own stood for.

**Fix.** `.shardfold.kept` records it. Once that published configuration or tokenizer has changed or is gone, the fetch is refused before it changes anything. Without a record, it is refused
if it would keep a configuration while a tensor's shape changes. `--files overwrite` or `--files skip` decides.

**Cost.** Such a site needs one fetch with an option after each change of the model's files.

**Test.** `test_rewritten_configuration_is_not_kept_beside_another_model` and `test_configuration_is_not_kept_beside_other_shapes` in tests/test_model_file_changes.py.
