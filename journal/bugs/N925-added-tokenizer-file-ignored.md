# N925: A publish ignored a tokenizer file that only one side had

**Found by** an independent test of the fixes of N813, N828, N829 and D14, by a model.

**Symptom.** A checkpoint with a first `chat_template.jinja` was published without it, and one without kept the model's.

**Cause.** Only common names were compared.

**Fix.** If both have a `tokenizer_config.json`, their tokenizer files must have the same names. The tokenizer of each subdirectory is compared by itself.

**Cost.** A model that has only some of a directory's tokenizer files needs `--keep-files` for a publish of that directory.

**Test.** `test_publish_keeps_no_tokenizer_that_has_other_parts_unasked` in tests/test_model_file_changes.py.
