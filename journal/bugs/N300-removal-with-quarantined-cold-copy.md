# N300: `node remove` gave up a quarantined last copy of a cold round (fixed)

**Found by** an independent test of the [quarantine](../quarantine.md), by a model, before its release.

**Symptom.** One holder's disk was lost, and the other's returned wrong bytes of an intact file of a cold round. `node remove` of that aggregator exited 0. For a hot round it was refused.

**Cause.** The leader decides about cold rounds from the findings of its last check, and those knew only readable copies.

**Fix.** A quarantined file of an under-replicated slice is a required copy, and a last copy if the slice has no readable one. So it also delays `drained`.

**Test.** `test_aggregator_with_a_quarantined_last_copy_is_neither_removed_nor_drained`.
