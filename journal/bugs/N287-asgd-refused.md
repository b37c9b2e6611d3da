# N287: `SiteLoop` refused `torch.optim.ASGD` in its second round

**Found by** an independent test of the clients, by a model. No release had it.

**Symptom.** `submit` raised the error for [master weights](N220-master-weights.md).

**Cause.** Until its averaging begins, ASGD copies each step's result into its state. That tensor had the values from before the load, changed, and then equalled the model.

**Fix.** The state of PyTorch's own optimizers is not sampled, because none keeps master weights there. Their parameters still are.

**Rejected.** Requiring the first step's result to be nearer to the earlier values than to the loaded ones: [a repeated step](../trained-copies.md) is too.

**Test.** `test_asgd_trains_from_each_loaded_round` in python/tests/test_site_loop_optimizers.py.
