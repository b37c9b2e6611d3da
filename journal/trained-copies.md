# Does an iteration train what the site loop loaded?

The loop writes a round into tensors and later reads them. Training can use other memory: a module that was converted after its state dict
was taken (N201), or an optimizer's master weights (N220). Both committed a wrong model without an error.

## Samples

`_site_loop/samples.py` takes the values at indexes that grow by a factor of 1.2, about 70 for a million elements. The indexes do not depend
on the size, so a tensor also matches its first shard, and a flat buffer that starts with it. No copy of the model is made.

## Master weights

| Rule | Outcome |
|---|---|
| Refuse a model that, after the first step, is less than half as far from its values before the load as from the loaded ones | Rejected: see the table below. After a rollback, a deterministic step returns exactly to those values |
| Change one weight before the step, and see whether the step overwrites it | Not built. It changes the training, and a refreshed master overwrites it too |
| Refuse an optimizer that has the values from before the load | Not built. A personal copy of the model has them too |
| Refuse if it has them at its first step, changes them, and the model equals the result at `submit` | Chosen. It has no threshold on distances, but misses noise |
| Also refuse if no optimizer trains the loaded values, and the model is nearer to the copy than to them | Chosen. The first condition removes the false refusals of the distance rule |
| Also refuse state that is within 0.7 standard deviations of the weights before the load, and equals neither the loaded nor the current ones | Chosen, for over a quarter of the sampled values. With half, it missed 29 instead of 4 schedule-free federations |

A global step hook of PyTorch shows the optimizer's parameters and state. It runs after the program's own refresh, so a correct program passes.

`python python/benchmarks/measure_training_check.py` simulates 120 federations for each style, with 2 sites and 5 rounds of a small network. They combine
SGD and Adam at learning rates from 1e-5 to 1, F32 and BF16, 1 and 8 steps, random and zero initialization, and the latest base, a stale one or a rollback.

| Style | Federations that the check refuses | That the distance rule refuses |
|---|---|---|
| Plain | 0 | 45 |
| Gradient clipping | 0 | 42 |
| A moving average beside the model | 0 | 45 |
| A personal copy in the same optimizer | 0 | 45 |
| Clamped weights | 0 | 83 |
| A mapping that is copied in and out | 0 | 45 |
| Master weights that are refreshed | 0 | 46 |
| Master weights that are refreshed, and final noise | 0 | 22 |
| A refreshed flat master that starts with a scalar | 0 | 47 |
| A flat personal copy that starts with a scalar | 0 | 47 |
| NumPy arrays that are copied in and out (tensors for BF16) | 0 | 45 |
| A refreshed flat master with padding, and final noise | 0 | 22 |
| A schedule-free iterate that is reset | 0 | 43 |
| Faulty: stale master weights | 120 | 120 |
| Faulty: a stale flat master | 120 | 120 |
| Faulty: a mapping that is only copied out | 118 | 116 |
| Faulty: a stale flat master that starts with a scalar | 114 | 116 |
| Faulty: stale master weights, and final noise | 120 | 96 |
| Faulty: a stale flat master with padding, and final noise | 120 | 96 |
| Faulty: a stale schedule-free iterate | 116 | 48 |

A third of the federations have a rollback, which is more than users will. The mapping's two misses and the iterate's four are BF16 weights with Adam at 1e-5, where a step changes few values.
The six misses after a scalar diverge to NaN, which `submit` refuses. [N288](bugs/N288-copies-without-matching-sample.md) has the rules for noise, flat buffers, arrays and replaced layers.

DeepSpeed needs no refusal: the loop [refreshes its master weights](deepspeed-masters.md). ZeRO stage 3 has flat partitions, which [are split into rectangles](trainer.md#zero-stage-3).

## Mappings of copies

| Rule | Outcome |
|---|---|
| Refuse an update that equals its base | Exists, but one bias or `num_batches_tracked` that is still shared defeats it |
| Refuse each result of `state_dict()` | Refuses correct programs, and `dict(state)` loses the mark |
| Refuse an unchanged tensor whose memory nothing else holds | Refuses a mapping that is trained directly and has a constant |
| Look only at what optimizers step | Misses training without an optimizer |
| Refuse an unchanged tensor of no module, if a live module has changed a parameter with its name and shape, or with its values | Chosen |

Constant values, such as zeros, identify nothing, so they match by name only. A tensor that the iteration wrote is never refused, even with equal values.
Its version counter shows that, except that it still shares the counter with its parameter after `.to()`.

One correct program is refused: it copies a mapping into a module, trains a tensor, and on purpose does not copy it back. `allow_unchanged` accepts it.

**Failed attempt.** The search for modules first split `gc.get_objects()` with `itertools.tee`. The list contained the buffer of `tee`, which
formed a cycle with every object of the process. The simulation grew to 10 GB. `test_search_for_copies_keeps_no_module_alive` covers it.

## Cost

CPU seconds for each iteration, with Adam, in one run on a loaded machine. A later step of an optimizer costs 4 to 16 microseconds.

| Tensors | A module | A mapping |
|---|---|---|
| 300 | 0.05 | 0.19 |
| 10,000 | 0.56 | 1.6 |

Those figures precede N288. The search of flat buffers was not timed. With 10,000 tensors and no masters, the owners and a former weak reference to each tensor raised three runs from 0.59-0.87 to 0.90-1.09 for a module, and from 1.23-1.39 to 1.62-1.84 for a mapping.

## Not seen

NumPy arrays that are not results of `Tensor.numpy()`, devices other than the CPU and CUDA, optimizers outside `torch.optim.Optimizer`, compiled steps, and state that is
quantized or far from the weights. No GPU has run the check.
