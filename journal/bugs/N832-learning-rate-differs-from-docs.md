# N832: a scheduled learning rate was not the documented one

**Found by** independent tests of restores and of partitions, by models.

**Symptom.** Under a running schedule with `--first-step 50`, a rollback continued at step 50 instead of its target's, at the rate 0.51 for 0.03. And step 6 of the documented example had 0.48999998 for 0.49.

**Cause.** The schedule restarted whenever the base's count came from before it. And the two rates were rounded to float32 before the computation in float64.

**Fix.** From feature version 8 on, a rollback or an import with a count marks it as its own, so only a later `schedule set` replaces it. A client sends both rates as float64 too.
Parsing the shortest decimal of the float32 would have needed no field, but fails for a rate such as 1/3.

**Cost.** A schedule that an earlier client set, or that was set before the upgrade, keeps its rates until it is set again. So no run changes by the upgrade.

**Tests.** `running_schedule_with_a_first_step_continues_from_a_rollback` in `cluster/tests.rs`, and `test_rate_is_rounded_to_float32_once`. The reference of that file had the same double rounding, and now follows the docs.
