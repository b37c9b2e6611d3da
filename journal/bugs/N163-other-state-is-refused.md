# N163: `submit DIR` refused directories that 0.4.0 accepted

**Found by** an independent test of the fixes of [N121](N121-deep-later-save.md) and [N127](N127-later-saves-under-any-name.md), by a model.

**Symptom.** A trained model was refused beside another model's `pytorch_model.bin` in a cache, and beside later state such as `control_variate.pt`. The advice was wrong for both.

**Cause.** The deeper search applied the rule for a library's file names. And per-parameter state has the model's tensor names.

**Fix.** Below the third level only the content counts. The message says what to do with a file that is no model.

The refusal of per-parameter state stays, with an upgrade step: nothing tells it from trained weights, and accepting those sends the untrained model without an error.

So does that of `resume.pt`, and of an adapter's later `merged/pytorch_model.bin`: either can be the only save of the last steps. Equal values would prove that the first is harmless,
but comparing them means unpickling, and reading both files whole before the offer.

**Test.** `test_later_download_into_a_deep_cache_is_ignored` in tests/test_checkpoint_directories.py.

**Cost.** None since [N161](N161-later-saves-with-other-names.md)'s second fix, which recognizes a whole module by its content.

**Superseded** in 0.7.0 by [a rule that reads no content](../later-saves.md), which has its own tests.
