# N830: `--files DIR` silently left out parts of a tokenizer

**Found by** an independent test of real models, by a model.

**Symptom.** Sites got no named chat templates, no second tokenizer of a processor, and no vocabulary of ProphetNet or RoCBert. Their tokenizers gave other tokens, or did not load.

**Cause.** A fixed list of names, no subdirectories, and no report of the rest.

**Fix.** The list has every vocabulary name of transformers 5.27. A name may have one directory, and `additional_chat_templates/` and each subdirectory with only a tokenizer are published.
The command names every other entry that is not the checkpoint. A fetch follows no link at a subdirectory.

**Rejected.** Publishing every file of a permitted kind would send training data and logs to all sites.

**Cost.** The new names need feature version 8. A client of 0.7.0 refuses them, and fetches such a model only with `--files skip`.

**Test.** `test_publish_includes_subdirectories_and_names_what_it_omits` in tests/test_model_file_changes.py, and `test_named_templates_and_a_second_tokenizer_load_after_a_fetch` in python/tests/test_model_files.py.
