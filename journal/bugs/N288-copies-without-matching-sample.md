# N288: `SiteLoop` missed copies that no sample matched exactly (partly open)

**Found by** an independent test of the clients, by a model.

**Symptom.** A site submitted values that it did not train from the round, without an error. [The check](../trained-copies.md) now refuses these cases.

| Case | Cause | Fix |
|---|---|---|
| Stale master weights, and noise after the last step | The model no longer equaled them | Also compare before the next step, through a weak reference to the loaded storage |
| A stale flat buffer that starts with a scalar, or with a tensor that the load left unchanged | Only its first tensor could match | Skip such tensors, at up to 64 offsets |
| Captured NumPy views, of which `module.to()` replaces some | Arrays were not sampled | Sample the tensor that is the array's `base` |
| A captured state dict, of which the iteration replaces a layer | The new module had no sample from the start | Record which modules own each name at the load, and resolve the name again at `submit` |

**Failed attempts.** The first fix for noise passed its test, but refused only 6 of 120 simulated federations. After noise, a master differs from the model's values before
the next load, so the check now remembers which tensors had the loaded values in the previous iteration. And a first step can leave a tensor unchanged, as before
a layer of zeros, so the comparison repeats while the model equals the unchanged copy. Stopping the search of a flat buffer at its first loaded tensor missed those behind an unchanged one.

**Tests.** python/tests/test_site_loop_optimizers.py.

## Still open

These rules were considered, and none was built.

| Case | Rule | Why it fails |
|---|---|---|
| Stale masters with one step and then noise, or noise after each step | Accept a tolerance | A personal copy and the model can converge to the same values |
| | Compare in a hook after the step | A program copies its masters into the model after that hook. It would see only masters in the optimizer's state |
| | Refuse a stale copy that has the model's gradient | A correct program can apply one gradient to both, and a state dict has no gradients |
| A flat buffer with padding before its first changed tensor | Search the buffer for the values | A pass over each buffer for each candidate tensor |
| A schedule-free optimizer pulls the model to its own earlier iterate: 5 steps at a learning rate of 0.001 moved a weight by 0.14 | Refuse state that resembles the earlier weights | Moving averages and proximal terms have such state too |

The first case has expected failures in `test_stale_master_weights_before_noise_are_refused`. DeepSpeed is not affected, because the loop refreshes it.
