# N60: Two concurrent `archive` commands replaced each other's object

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Both exited 0 without `--overwrite`, and the store had only one of the two rounds.

**Cause.** The object was checked only before the upload.

**Fix.** It is checked again before the completion, which also has `If-None-Match: *`. A store that answers 501 gets the request without
that header.

A test of this fix, by a model, found that the loser's optimizer state stayed beside a winner without state. The loser now deletes it.

**Test.** `test_object_that_appears_during_the_upload_is_not_replaced` in tests/test_archive_identity.py, which fails with 0.4.0, and
`test_archive_that_loses_a_race_leaves_no_state` in tests/test_archive_state.py.

**Cost.** One more request. On a store without conditional writes, the time between the last check and the completion stays unprotected.

**Open.** Such a store has no request that could close that interval. The expected failure is in tests/known_issues/test_concurrent_commands.py.
