# N119: an export missed the actions of a restored, diverged log

**Found by** an independent test of N106's fix, by a model.

**Symptom.** An export followed the log after `--skip-silent`. A backup of the skipped log was then restored, and merged with it. `audit actions --after` never
returned the skipped log's actions.

**Cause.** Only imported actions got higher versions. The restored log's own stayed below the cursor.

**Fix.** If an export of the lost log can have passed one of the restored log's own actions, `recover` moves them all above its last version, in order, with the
entry `MoveAction`. Exports leave out the earlier versions, so a whole one has each action once. The aggregators' pages keep both, and a later recovery
repeats the moves that it finds there.

**Test.** `test_export_gets_the_actions_of_a_restored_diverged_log` and `moved_action_stays_above_the_cursor_after_a_second_restore`.

**Cost.** `recover` reads all actions once for each lost log. Each moved action takes one entry and 16 bytes of state. An export that had followed the restored
log gets those again.
