# N833: the site loop refused a saved Marian model

**Found by** an independent test of models, by a model.

**Symptom.** Each site raised `LayoutMismatchError` for the two `embed_positions.weight`.

**Cause.** `save_pretrained` leaves out `_keys_to_ignore_on_save`, and the loop took the whole state dict.

**Fix.** The model without those names is another source, which the loop selects if the cluster lacks them.

**Cost.** None.

**Test.** `test_tensors_that_transformers_does_not_save_stay_at_the_site` in python/tests/test_site_loop_models.py.
