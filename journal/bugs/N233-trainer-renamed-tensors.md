# N233: Trainer resumes without the tensors that transformers renames (open)

**Found by** a review of [N232](N232-trainer-experts.md)'s fix, by a model.

**Symptom.** The cluster's model has the saved names of an architecture such as Granite-MoE. Trainer resumes from a fetched round with its own values in the renamed tensors, and logs a warning.

**Cause.** Trainer's resume skips the conversion of `from_pretrained`. It does so for its own checkpoints too, without shardfold.

**Why it is open.** The checkpoint and the result have the same names, and no file records the live ones. A cluster that is created with `save_original_format=False`, as docs/files.md says, is not affected.

**Test.** The expected failure `test_trainer_resumes_from_a_model_with_the_saved_names` in python/tests/test_libraries.py.
