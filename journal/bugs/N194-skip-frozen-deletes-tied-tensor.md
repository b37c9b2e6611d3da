# N194: `fetch --skip-frozen` deleted a frozen tensor under its tied name

**Found by** an independent test of the clients, by a model.

**Symptom.** The cluster stored a frozen embedding as `lm_head.weight`, and the site's directory as `model.embed_tokens.weight`. The fetch deleted it, and the library initialized it at random.

**Cause.** [N160](N160-skip-frozen-deletes-renamed-tensors.md)'s check exempted every tied name, also that of a frozen tensor.

**Fix.** A name that the model's metadata ties to a frozen tensor counts as that tensor.

**Test.** `test_skip_frozen_deletes_no_frozen_tensor_under_its_tied_name` in tests/test_checkpoint_directories.py.

**Cost.** None.

## A cluster with a part of the model

The same test found that a plain `fetch DIR` replaced a checkpoint of 11 tensors with the 3 that the cluster averages.
That is now refused if the checkpoint has [over twice as many tensors](N208-part-with-other-names.md) (`test_fetch_replaces_no_checkpoint_with_a_small_part_of_it`).
A checkpoint with fewer other tensors is still replaced, as documented: downloads have buffers and tied copies, and a change of the model can remove layers.
The cost is one refusal after a change that removes most tensors.

In 0.7.0, [a rule for each tensor](N230-fetch-deletes-local-tensors.md) replaced the count and its tests.
