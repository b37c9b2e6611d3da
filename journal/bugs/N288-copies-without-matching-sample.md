# N288: `SiteLoop` misses copies that no sample matches exactly (open)

**Found by** an independent test of the clients, by a model.

**Symptom.** A site submits values that it did not train from the round, without an error, in these cases.

| Case | Why [the check](../trained-copies.md) misses it |
|---|---|
| Stale master weights, and noise after the last step | The model no longer equals them |
| A stale flat buffer that starts with a scalar, or with a tensor that the load left unchanged | Only its first tensor can match |
| Captured NumPy views, of which `module.to()` replaces some | Arrays are not sampled |
| A captured state dict, of which the iteration replaces a layer | The new module has no sample from the start |

A schedule-free optimizer also pulls the model to its own earlier iterate, of which the loop knows nothing: 5 steps at a learning rate of 0.001 moved a weight by 0.14.

**Why it is open.** Comparing at the second step needs the model's tensors inside the optimizer's hook. Listing them there can be a collective call, and holding them keeps
a moved module's memory. A tolerance would bring back the distance rule's refusals. DeepSpeed is not affected, because the loop refreshes it.

**Test.** The expected failure `test_copy_that_no_sample_identifies_is_refused` in python/tests/test_site_loop_optimizers.py.
