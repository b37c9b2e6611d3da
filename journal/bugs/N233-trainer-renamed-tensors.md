# N233: Trainer resumed without the tensors that transformers renames

**Found by** a review of [N232](N232-trainer-experts.md)'s fix, by a model.

**Symptom.** The cluster's model has the saved names of an architecture such as Granite-MoE. Trainer resumes from a fetched round with its own values in the renamed tensors, and logs a warning.

**Cause.** Trainer's resume skips the conversion of `from_pretrained`. It does so for its own checkpoints too, without shardfold.

**Fix.** `fetch` refuses to write saved names into a checkpoint of Trainer, as it does separate experts that it cannot fuse. The checkpoint and the result have the same names, and no file records the live ones,
so a table decides. `scripts/list-saved-names` builds each affected class of transformers on the meta device, and prints for each `model_type` a run of name components that its files have and none of its state dicts.

**Rejected.** Porting the library's conversions: they are 1,665 rules with lookahead patterns and scopes, and a refusal needs only one witness. Refusing by `model_type` alone would refuse the live names, which are the remedy.

**Limits.** The table has the default configurations of one release. Since 0.8.0, a checkpoint of a later release [is refused](N601-legacy-and-nested-names.md) until the table is generated again.
A site with an earlier 5.x release, which does not yet rename its architecture, is refused too, and fetches into another directory.

**Test.** `test_saved_names_are_not_fetched_into_a_trainer_checkpoint` in python/tests/test_libraries.py, with the real Trainer.
