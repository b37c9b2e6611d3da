# N242: copied quantized codes got averaged scales

**Symptom.** The refusal of an FP8 tensor advised `--copy`. The result then had site 1's codes and the mean of `weight_scale_inv`, and decoded to 2.5 where both sites had 1.0.

**Cause.** Each tensor's treatment followed from its own dtype and name.

**Fix.** A model is refused if a module has copied codes and an averaged scale. See [the journal entry](../unchanged-updates.md#quantized-codes).

**Tests.** tests/test_quantized_models.py.

**Cost.** None.

**Open.** A model that an earlier release accepted stays as it is until a publish changes its layout.
