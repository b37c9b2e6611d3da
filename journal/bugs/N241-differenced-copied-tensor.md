# N241: a differenced copied tensor replaced the model's

**Symptom.** Sites subtracted the base from every tensor. After the optimizer's step, `position_ids` was all zeros.

**Cause.** A copied tensor is the lowest site's, also in a round of deltas.

**Fix.** In a round of deltas with an optimizer, `submit` refuses a copied tensor of zeros whose base has other values. See [the journal entry](../unchanged-updates.md#differenced-copied-tensors).

**Tests.** `test_differenced_copied_tensor_is_refused` and `test_correct_zeros_in_copied_tensors_are_accepted` in tests/test_unchanged_updates.py.

**Cost.** A correct site whose copied tensors include one of zeros downloads up to 16 MiB or two slices for each delta.

**Open.** A differenced counter is accepted, as is a tensor whose base is zero in those slices. `test_differenced_counter_is_refused` is the expected failure.
