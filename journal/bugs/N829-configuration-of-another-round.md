# N829: One round's configuration lay beside another's weights

**Found by** independent tests of the client and of the operator's tools, by a model.

**Symptom.** A `fetch` that filled the disk left the new `config.json` with the old weights. The documented return to an earlier model published its tensors with the later `config.json`.

**Cause.** Each file was written in the live directory, before the tensors. A publish without `--files` never looked at the files beside its tensors.

**Fix.** `fetch` writes and syncs the files in its staging directory before the download. Renames then remove the outdated files, switch the tensors, and add the new files, and a failure before the switch
restores the old ones. A publish without an option is refused if its checkpoint has another configuration or tokenizer, or if the shapes change and no configuration lies beside it. `--keep-files` asks for the old behavior.

**Rejected.** `RENAME_EXCHANGE` of the directory would be atomic, but the directory has the site's other files and may be a mount point. Taking the checkpoint's files unasked would make an ordinary publish a change of the model.

**Cost.** A kill between the renames leaves a directory without `config.json`, which no library loads and the next fetch completes. A publish whose files have other bytes downloads the model's to compare their settings.

**Test.** tests/test_model_file_changes.py, and `test_directory_that_a_library_has_saved_again_keeps_the_files` in python/tests/test_model_files.py.
