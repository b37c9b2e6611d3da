# D11: noise that a DeepSpeed site added to its module was not submitted

**Found by** a review of the documented limits, by a model.

**Symptom.** With ZeRO in 16 bits and a float32 cluster, a site's own privacy noise or clipping was dropped without an error.

**Cause.** The loop submits the master weights, and DeepSpeed never copies the module into them.

**Fix.** `submit` [compares the two](../deepspeed-masters.md#the-checks), and refuses a difference with the call that writes the masters.

**Cost.** One read of the rank's partition for each update. A program that changes only the masters must now change the module too.

**Test.** `test_deepspeed_engines_follow_each_load` in python/tests/test_site_loop_engines.py.
