# N58: `audit --after` missed records around `--skip-silent`

**Found by** an independent test of operator tools, by a model.

**Symptom.** The versions of actions fell across the restore, and a merge added rounds below the cursor. Neither was ever exported.

**Cause.** Only round numbers skipped ahead, and the cursor was always the last record.

**Fix.** From feature version 5, the versions of actions skip ahead too. While aggregators are skipped, `audit rounds` returns a cursor before the
first number that a merge can fill.

**Test.** `test_incremental_exports_miss_no_record_around_a_skip` in tests/test_merges.py.

**Cost.** Those exports repeat the later rounds, and a merge can repeat actions. A Python caller keeps its own cursor, and must start again after a
merge.
