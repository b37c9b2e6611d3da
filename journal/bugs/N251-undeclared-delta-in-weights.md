# N251: an undeclared delta was averaged with weights (fixed)

**Symptom.** Two sites sent weights of 8.25, and the third its delta of 0.25. The round committed 5.58.

**Cause.** A round without `--updates` takes any undeclared update as weights.

**Fix.** An undeclared update under a tenth of the model's norm is refused. If that norm is unknown, the round's median replaces it. A publish
offered a norm of 0, because it copies every lane, so its client now measures the tensors that sites will average.

**Limit.** A delta with over a tenth of the model's norm passes, as does one that most sites send to a cluster without a published model or a base.
[The decision](../norm-ratio.md) says why.

**Test.** `test_undeclared_delta_is_dropped_by_the_median`, `test_undeclared_deltas_of_all_sites_are_refused_by_the_base`.
