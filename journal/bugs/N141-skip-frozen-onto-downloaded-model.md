# N141: `fetch --skip-frozen` deleted or hid the frozen tensors of a downloaded model

**Found by** an independent test of the clients, by a model.

**Symptom.** In a directory with GPT-2's unprefixed names, or with `pytorch_model.bin`, the library then initialized the frozen tensors at random.

**Cause.** [N51](N51-skip-frozen-deletes-tensors.md)'s check compared exact names in safetensors files.

**Fix.** It ignores a prefix on either side, like the choice of the replaced checkpoint. A `.bin` file that the result would override is refused too.

**Test.** `test_skip_frozen_hides_no_frozen_tensor_of_a_downloaded_model` in tests/test_checkpoint_directories.py.

**Cost.** The `.bin` file is refused whatever tensors it has.

## An unusable `TMPDIR` on one rank

The same test found that only this rank raised `InvalidInputError` in a collective `fetch_into`, and the others `UnavailableError` after their timeout.
The backup now starts inside an exchange, at the cost of one for each download. `test_rank_without_a_backup_directory_raises_on_all` in python/tests/test_ranks.py shows it.
