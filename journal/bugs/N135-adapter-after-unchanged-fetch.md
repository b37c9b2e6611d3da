# N135: `submit DIR` ignored a later adapter after a fetch that wrote nothing

**Found by** an independent test of the clients, by a model.

**Symptom.** The untrained adapter was committed beside `trained/`, which transformers saves without a model card.

**Cause.** [N94](N94-later-adapter-below.md)'s exception for the further adapters of one PEFT save ends when a fetch replaces the weights. A fetch that found
them current did not.

**Fix.** That fetch replaces them too, from their own bytes.

Without any fetch into the directory between two saves, the files of the second still look like a further adapter of the first. Refusing those would refuse
every save with a reference adapter, as in [M27](M27-named-adapter.md).

**Test.** `test_adapter_that_is_saved_after_an_unchanged_fetch_is_refused` in tests/test_checkpoint_directories.py.

**Cost.** One local copy of the adapter.

**Open.** That case is an expected failure in tests/known_issues/test_later_saves.py.
