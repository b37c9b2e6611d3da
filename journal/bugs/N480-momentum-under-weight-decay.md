# N480: `SiteLoop` refused SGD with momentum and weight decay

**Found by** an independent test of correct programs, by a model. No release had it.

**Symptom.** `submit` raised "not trained from the loaded round" for `torch.optim.SGD(momentum=0.9, weight_decay=0.1)`.

**Cause.** Under weight decay, the momentum tends to `weight_decay / (1 - momentum)` times the weights. Near a factor of 1 it resembles the weights from before the load,
which [N288](N288-copies-without-matching-sample.md)'s rule takes for a stale copy.

**Fix.** State with the usual names of a momentum is exempt, and so is ASGD's average, which replaces the test of that class. Exempting PyTorch's own classes would still refuse
their subclasses and other libraries' optimizers, and exempting subclasses would miss master weights that one adds. The values cannot tell the two apart.

**Test.** `test_momentum_that_follows_the_weight_decay_is_accepted` in python/tests/test_site_loop_optimizers.py.
