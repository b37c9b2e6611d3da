# N94: `submit DIR` ignored later adapters in two kinds of subdirectory

**Found by.** An independent test of the client, by a model.

**Symptom.** The untrained adapter was committed after a save to `checkpoint-1` without a model card, or to `checkpoint-1/NAME`.

**Cause.** Only one level was searched, and the exception for PEFT's further adapters also applied after every fetch.

**Fix.** Three levels are searched. The exception applies only to direct subdirectories other than a trainer's `checkpoint-*`, and only if
the configuration is as new as the weights, which it is not after a fetch.

**Test.** `test_later_save_is_refused` and `test_later_adapter_without_a_model_card_is_refused` in tests/test_checkpoint_directories.py,
which fail with 0.4.0.

**Cost.** A save of several adapters that was copied without its times is refused, because the copy's order looks like a later save. Name the file.
[N121](N121-deep-later-save.md) covers deeper saves, and [N101](N101-later-distcp-save.md) `.distcp` files.

**Superseded** in 0.7.0 by [a rule that reads no content](../later-saves.md), which has its own tests.
