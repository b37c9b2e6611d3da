# N135: `submit DIR` ignored a later adapter without a model card

**Found by** an independent test of the clients, by a model.

**Symptom.** The untrained adapter was committed beside `trained/`, which transformers saves without a model card.

**Cause.** [N94](N94-later-adapter-below.md)'s exception for the further adapters of one PEFT save. The files of a second save look the same.

**First fix.** Every fetch rewrote the adapter to end the exception. That left two saves without a fetch between them.

**Fix.** The exception and the rewriting are gone: [any newer adapter is refused](../later-saves.md).

**Test.** `test_adapter_that_is_saved_after_a_peft_save_is_refused` in tests/test_checkpoint_directories.py, which fails with 0.6.0.

**Cost.** One save of several adapters, as with a reference adapter, needs the file's name.
