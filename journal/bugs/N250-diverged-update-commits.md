# N250: one diverged update ruined the model under default settings (fixed)

**Symptom.** One of five sites sent values of 1e12, the others 10. Every command exited 0, and the mean was 2e11. `status` only warned.

**Cause.** The only limits were absolute, and off by default, because no default fits every model.

**Fix.** A site whose norm is over 100 times the round's median is dropped. [The decision](../norm-ratio.md) has the design and its limits.

**Test.** `test_diverged_site_is_dropped_from_the_first_round`, `test_no_round_includes_a_diverged_site` under random faults, and the simulator's
`drop_exactly_the_outliers_under_random_faults`.
