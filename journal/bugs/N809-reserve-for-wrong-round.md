# N809: repairs took the space of a round with an optimizer

**Found by** an independent test of storage, by a model.

**Symptom.** After one lost aggregator each `round open --optimizer adam` got `disk_full`, while `status` was `healthy`.

**Cause.** Without a schedule, the reserve and `status` predicted a round without an optimizer.

**Fix.** The prediction has the optimizer, the dtypes and the groups of the last averaging round. Repairs of expiring rounds also leave its space during a smaller live round.

**Cost.** After a single large round, `status` is `degraded` if no further one like it fits.

**Tests.** `test_repairs_leave_space_for_the_usual_round` and `test_cluster_is_degraded_if_only_a_round_without_its_optimizer_fits`.
