# N820: a restarted DeepSpeed site submitted its BF16 module

**Found by** an independent test of sites, by a model.

**Symptom.** Under `--result-dtype bf16`, a ZeRO site in BF16 that started after the first such round submitted the change of its module. At a learning rate of 1e-5, 88% of the delta was zero. A plain BF16 module was accepted too.

**Cause.** The loop selected the master weights only after a download had failed on the dtype, and a BF16 result fits a BF16 module.

**Fix.** The [source of each tensor](../deepspeed-masters.md) follows from the model's description, at each load. A download refuses a 16-bit tensor that the model has in float32, whatever the result's dtype is.
`submit` refuses an iteration that has created the first engine, which had the same effect.

**Cost.** One more exchange among the ranks for each load.

**Tests.** `test_restarted_site_trains_like_one_plain_process` and `test_bfloat16_module_is_refused_although_the_result_is_bfloat16` in python/tests/test_site_loop_engines.py.
