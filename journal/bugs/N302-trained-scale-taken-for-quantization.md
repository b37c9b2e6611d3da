# N302: a model without quantization was refused for its scales (fixed)

**Found by** an independent test of the refusal of [averaged scales](N242-averaged-scales.md), by a model, before its release.

**Symptom.** A model with `layer_norm/scale` and a copied U32 `state/rng_key` was refused, as was a trained `logit_scale` beside `rng_state`.
The first remedy in the message, `--copy`, would have stopped the averaging of those trained tensors.

**Cause.** Only a dot ended a module's name, so a model with slashes was one module. Every copied vector of a small integer type counted as codes.

**Fix.** A slash ends a module's name too. A tensor is no codes if the last part of its name has `mask`, `rng`, `seed`, `_ids`, `index`, `count` or `step`.

| Not built | Why |
|---|---|
| A list of the names of codes | An unknown format would get averaged scales without an error |
| Codes must have two dimensions | Masks and `position_ids` have them too, and the state that marks bitsandbytes' BF16 storage has one |

**Tests.** `test_trained_scale_beside_a_copied_buffer_is_averaged`, `test_scale_is_refused_in_names_with_slashes`.

**Limit.** An integer buffer with another name is still refused beside a trained scale of its module. Freeze it, or store it as I64 or BOOL.
