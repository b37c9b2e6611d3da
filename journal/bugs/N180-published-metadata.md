# N180: `model publish` did not take the file's metadata

**Found by.** An independent test of the clients, by a model.

**Symptom.** A LoRA file with the model's tensors and another `lora_alpha` in its `__metadata__` was published with exit code 0.
`fetch` returned its tensors with the earlier value. 0.6.0 warned, but not about a key that the file lacked.

**Cause.** Metadata is stored with the model, not with each round, and a publish without `--new-layout` keeps the model.

**Fix.** The publish is refused, and names the keys. `--new-layout` takes the file's metadata, and `--ignore-metadata` keeps the model's. The latter exists because many
trainers write a step count, and a change of the model ends `--base` and `model rollback` for all earlier rounds. That is also why other metadata is not an implicit change.
Ties, an absent `format` or `DCP_VERSION`, and the cluster's own `shardfold.` entries are no difference.

**Tests.** `test_other_metadata_is_refused_until_an_option_decides` and `test_ties_and_formats_without_metadata_are_no_difference` in tests/test_publishing.py.

**Cost.** None.
