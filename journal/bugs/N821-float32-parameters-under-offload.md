# N821: float32 parameters under ZeRO 3 with offload never followed the cluster

**Found by** an independent test of sites, by a model.

**Symptom.** The routers of a GLM-4 MoE in BF16 were 0.029 from the base after one step of 0.0001, without an error.

**Cause.** One direction was chosen for the whole engine. The 16-bit parameters were loaded as masters, so the float32 ones were never copied into their offloaded masters.

**Fix.** [Each parameter has its own direction](../deepspeed-masters.md), and both forms are compared after the load.

**Cost.** One read of the rank's partition for each load.

**Test.** The kind `mixed` of `test_restarted_site_trains_like_one_plain_process[zero3-offload]` in python/tests/test_site_loop_engines.py.
