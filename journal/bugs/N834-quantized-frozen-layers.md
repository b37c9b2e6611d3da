# N834: the error for a frozen 4-bit layer did not name its remedy

**Found by** an independent test of models, by a model.

**Symptom.** With a `Linear4bit` of bitsandbytes that the cluster freezes, the load failed in `load_state_dict`.

**Cause.** That layer's state dict has copies of its scales, which it cannot load. No generic call can write them.

**Fix.** The error names `skip_frozen=True`, with which the site trains. A layout mismatch of a model with frozen tensors names the remedy for another quantization.
Skipping them unasked would let a site train with other frozen values than the cluster's.

**Cost.** None.

**Test.** `test_error_for_a_quantized_frozen_layer_names_skip_frozen` in python/tests/test_site_loop_models.py, with a stand-in for the layer.
