# N142: `submit DIR` misread the names in two kinds of later `.distcp` save

**Found by** an independent test of the clients, by a model.

**Symptom.** A trained Llama was refused beside a save of only its optimizer. An untrained adapter was sent beside a save of the live PEFT model.

**Cause.** The length byte of a name with 46 characters is a dot. And a live name has the adapter's, as in `lora_A.default.weight`.

**Fix.** [N117](N117-later-distcp-saves.md)'s fix no longer searches the optimizer's names. The live names of the default adapter count in every format.

**Test.** `test_later_distcp_save_has_an_adapter_under_its_live_names` in tests/test_checkpoint_directories.py.

**Cost.** Two more names in memory for each tensor of an adapter.

**Superseded** in 0.7.0 by [a rule that reads no content](../later-saves.md), which has its own tests.
