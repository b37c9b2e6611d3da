# N926: A site's derived file overrode a new tokenizer

**Found by** an independent test of the fixes of N813, N828, N829 and D14, by a model.

**Symptom.** `save_pretrained` had moved the published template to `chat_template.jinja`. After the operator's change and `--files overwrite`, the site still loaded the old one.

**Cause.** Only published names were checked.

**Fix.** A fetch that replaces the tokenizer is refused while the directory has a tokenizer file of its own that the model lacks. Deleting it would delete what no fetch wrote.
A further test found that `overwrite` passed after a plain fetch had kept the site's files, so overwriting a kept file counts as a replacement too.

**Cost.** The site moves that file away once for each change of the tokenizer.

**Test.** `test_derived_tokenizer_file_is_not_kept_beside_another_tokenizer` and `test_overwrite_keeps_no_part_of_the_tokenizer_of_the_site` in tests/test_model_file_changes.py.
