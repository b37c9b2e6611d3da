# N288: `SiteLoop` missed copies that no sample matched exactly

**Found by** an independent test of the clients, by a model.

**Symptom.** A site submitted values that it did not train from the round, without an error. [The check](../trained-copies.md) now refuses these cases.

| Case | Cause | Fix |
|---|---|---|
| Stale master weights, and noise after one step or after each | The model never equaled them | Refuse if no optimizer has trained the loaded values, and the model is nearer to the trained copy than to them |
| A schedule-free optimizer pulls the model to its own earlier iterate: 5 steps at a learning rate of 0.001 moved a weight by 0.14 | That iterate equals no weights | Refuse state that resembles the weights from before the load |
| A stale flat buffer that starts with padding, a scalar, or a tensor that the load left unchanged | Only its first tensor could match | Search it for eight of the model's tensors, unless its start or the previous iteration identifies it |
| Captured NumPy views, of which `module.to()` replaces some | Arrays were not sampled | Sample the tensor that is the array's `base` |
| A captured state dict, of which the iteration replaces a layer | The new module had no sample from the start | Record which modules own each name at the load, and resolve the name again at `submit` |

**Failed attempts.** The first fix for noise passed its test, but refused only 6 of 120 simulated federations. After noise, a master differs from the model's values before
the next load, so the check remembers which tensors had the loaded values in the previous iteration. The second compared the model with the master before each later step, through a weak
reference to its storage. It missed iterations of one step, and noise after each step. Skipping known tensors at the start of a flat buffer missed padding. The rules above replace both.

**What no rule can tell apart.** Seen from outside, a schedule-free step and a moving average in the state are the same: after each, the weights, the state and their changes obey one linear relation.
Only the direction of the dependence differs. Master weights with noise likewise look like a personal copy beside a model that is updated without an optimizer. Both correct programs are rare, and pass with `allow_stale_optimizer`.

**Tests.** python/tests/test_site_loop_optimizers.py.

**Where the check is blind.** If no optimizer has stepped, or one has state that cannot be sampled, the loop warns once when the result is less than half as far from the values before the load as from the round.
It does not refuse, because that rule [rejects over a third of the correct federations](../trained-copies.md#master-weights). Plain NumPy arrays get no warning.
`test_stale_copy_of_an_array_is_refused` is the expected failure.
