# N813: An archive had one round's weights with another round's files, or none

**Found by** independent tests of the client and of the operator's tools, by a model.

**Symptom.** Of two `archive` commands for one key, the loser deleted the winner's `NAME.files.safetensors`. After a killed `--overwrite`, `model publish`
committed the old weights with the new `config.json`. Each command that mattered exited 0.

**Cause.** Only the optimizer state named its weights. The files were the same bytes for all rounds of a model, so the loser took the winner's for its own, and a
publish took any object of that name, or none. The weights did not say which objects they need.

**Fix.** [Each object has the round's manifest](../archive-manifests.md). A publish takes exactly the sidecars that the weights list. A loser deletes only an object that it has
completed itself, `--overwrite` only one that `archive` wrote, and a command checks all its objects before it reports success.

**Cost.** One more HEAD request for each object. The weights alone now need `--no-optimizer-state` and `--keep-files`. `model publish` of 0.7.0 takes a new archive only with `--ignore-metadata`.

**Test.** tests/test_archive_sidecars.py.
