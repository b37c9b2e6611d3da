# N822: DeepSpeed's module got another engine's values, or none

**Found by** an independent test of sites, by a model.

**Symptom.** With several engines, the module was up to 0.63 from the loaded round. After `gc.freeze()` it was never loaded.

**Cause.** Each rank called a collective method of the engines in the order of `gc.get_objects()`, which differs between ranks and omits frozen objects.

**Fix.** The loop [copies each parameter by its own links](../deepspeed-masters.md), in the order of the names. An engine from after the load gets back the bits that the module lacks.

**Cost.** ZeRO 1 and 2 all-reduce the masters once in a round, instead of all-gathering the module.

**Test.** `test_deepspeed_engines_follow_each_load` in python/tests/test_site_loop_engines.py.
