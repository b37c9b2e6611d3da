# N55: retention deleted valid stale bases after a recovery

**Found by** an independent test of operator tools and one of recorded histories, by a model.

**Symptom.** With `--keep-rounds 1` and `--max-staleness 3`, a plain `recover` during a round, or after a rollback, left one round of four.

**Cause.** Retention follows the last round that invited sites. A recovered live round has no sites, and imports did not update
`previous_max_staleness`.

**Fix.** From feature version 5, the recovery derives that value from the last hot round with sites and the lost live round. It needs no new field, so
heads of 0.4.0 work too.

**Test.** `test_recovery_keeps_the_stale_bases` in tests/test_merges.py.

**Cost.** If the lost live round lowered the staleness, the higher value stays until the next round.
