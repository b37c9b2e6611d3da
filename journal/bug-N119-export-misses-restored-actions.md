# N119: an export misses the actions of a restored, diverged log (open)

**Found by** an independent test of N106's fix, by a model.

**Symptom.** An export followed the log after `--skip-silent`. A backup of the skipped log was then restored, and merged with it. `audit actions --after` never
returned the skipped log's actions.

**Cause.** Only imported actions get higher versions. The restored log's own stay below the cursor.

**Fix.** None was tried. It would have to append those actions again.

**Test.** The expected failure `test_export_gets_the_actions_of_a_restored_diverged_log`.
