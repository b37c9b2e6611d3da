# N920: `fetch` wrote a UniLoRA adapter under the file names of a whole model

**Found by** an independent test of the client, by a model.

**Symptom.** A new directory got `adapter_config.json` and an index of shards, which PEFT does not load.

**Cause.** An adapter was recognized by a name under `base_model.model.`, which UniLoRA has none of, or by an `adapter_config.json` that was already in the directory.

**Fix.** The `adapter_config.json` that the fetch brings counts too, and so does UniLoRA's tensor.

**Cost.** None.

**Test.** `test_adapter_without_a_layer_gets_the_file_name_of_an_adapter` in tests/test_model_file_changes.py.
