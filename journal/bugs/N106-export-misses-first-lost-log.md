# N106: `audit actions --after` missed the actions of the first of two lost logs

**Found by** an independent test of merges, by a model.

**Symptom.** An export that had followed the second lost log never returned the actions of the first.

**Cause.** Those were imported with their own versions, which were below the export's cursor. Only the later merge of the second log raised the versions.

**Fix.** The leader gives each imported action a version above those of the logs that it has yet to merge.

**Test.** `test_export_of_the_second_lost_log_continues_with_the_actions_of_the_first`.

**Cost.** An export that had followed the first log gets that log's lost actions again.
