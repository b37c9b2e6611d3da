# N180: `model publish` does not take the file's metadata

**Found by.** An independent test of the clients, by a model.

**Symptom.** A LoRA file with the model's tensors and another `lora_alpha` in its `__metadata__` was published with exit code 0 and no message.
`fetch` returned its tensors with the earlier value.

**Cause.** Metadata is stored with the model, not with each round, and a publish without `--new-layout` keeps the model.

**Open.** The command now names the keys that it does not take, and the remedy. That is no fix. Two were considered, and not built:

- Treating other metadata as a change of the model. Many trainers write a step count or a time there. Each publish of such a file would end
  `--base` and `model rollback` for all earlier rounds, and would need the frozen tensors again.
- A refusal. It would stop every such publish, for entries that almost never affect the model.

Metadata for each round needs a new format of the round's record.

**Tests.** `test_metadata_is_published_or_named_in_a_warning` in tests/test_publishing.py, and the expected failure in
tests/known_issues/test_metadata.py.

**Cost.** None.
