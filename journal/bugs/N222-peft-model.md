# N222: the site loop refused a PeftModel, with advice that did not apply

**Found by.** An independent test of the clients, by a model.

**Symptom.** On a cluster that was created from an adapter, `SiteLoop(client, peft_model)` advised creating the cluster from the adapter.

**Cause.** `state_dict()` has the base model too, and the adapter's name in each key.

**Fix.** A model has several sources of tensors: the adapter without and with embeddings, the module inside each wrapper, and the model itself.
The loop starts with the first. After a layout mismatch it takes the one whose names differ least from the cluster's, before it calls `resize`.

**Details.** `get_peft_model_state_dict` all-gathers DTensors, so it gets the local shards. Its `save_embedding_layers="auto"` queries the
model hub, so both values are sources. With several adapters the loop chooses none, because the active one can be private. P-tuning saves
the output of its encoder, from which training cannot continue, and is refused.

**Tests.** The tests with `peft` or `advice` in their names, in python/tests/test_site_loop_models.py and test_site_loop_frameworks.py.
