# N220: master weights overwrote the base that the site loop had loaded

**Found by.** An independent test of the clients, by a model.

**Symptom.** With DeepSpeed ZeRO-2 and BF16, a base of 8 and a step of -0.25 committed -0.25. No error was raised.

**Cause.** The optimizer steps its own float32 copy and writes that into the module. The copy never got the round.

**Fix.** After each load, the loop calls `refresh_fp32_params` of each DeepSpeed engine that has the loaded memory. It refuses ZeRO stage 3, and
the master weights of other PyTorch optimizers if they missed the load ([trained-copies.md](../trained-copies.md)).

**Tests.** `test_deepspeed_trains_from_each_loaded_round` in python/tests/test_site_loop_frameworks.py, and
`test_master_weights_from_before_the_load_are_refused` in python/tests/test_site_loop_models.py.
