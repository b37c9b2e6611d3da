# N241: a differenced copied tensor replaced the model's

**Symptom.** Sites subtracted the base from every tensor. After the optimizer's step, `position_ids` was all zeros.

**Cause.** A copied tensor is the lowest site's, also in a round of deltas.

**Fix.** In a round of deltas with an optimizer, `submit` refuses a copied tensor of zeros whose base has other values, and an I64 counter that is below the base's. See [the journal entry](../unchanged-updates.md#differenced-copied-tensors).

**Tests.** `test_differenced_copied_tensor_is_refused`, `test_counter_below_its_base_is_refused` and `test_correct_zeros_in_copied_tensors_are_accepted` in tests/test_unchanged_updates.py.

**Cost.** A correct site whose copied tensors include a counter or one of zeros downloads up to 16 MiB or two slices for each delta. Only the largest counter is compared, which takes one slice.
A site that resets a counter needs `--allow-unchanged`.

**What no rule can tell apart.** With the base 7, a site that takes 9 steps and subtracts the base sends 9. So does a correct site that takes 2 steps, and the two files have the same bytes. A difference that is at least the base therefore passes.
So does a tensor whose base is zero in the downloaded slices.
