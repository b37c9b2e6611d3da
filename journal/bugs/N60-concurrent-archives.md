# N60: Two concurrent `archive` commands replaced each other's object

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** Both exited 0 without `--overwrite`, and the store had only one of the two rounds.

**Cause.** The object was checked only before the upload.

**Fix.** It is checked again before the completion, which also has `If-None-Match: *`. A store that refuses that header, with 501 or 400, is refused unless
`--overwrite` is given. So is one that ignores it: each command writes an empty probe object until the store answers 412. After a 409, the whole upload is
repeated, as Amazon's reference for `CompleteMultipartUpload` requires.

A test of the first fix, by a model, found that the loser's optimizer state stayed beside a winner without state. The loser now deletes it.

**Rejected.** Repeating the completion without the header, as 0.5.0 and 0.6.0 did, leaves the interval after the last check unprotected. Aborting the key's other
uploads before that check would close it on any store, but two followers would abort each other, and it needs another permission. A random probe key would leave
one object for each command whose credentials cannot delete it.

**Test.** `test_object_that_appears_during_the_upload_is_not_replaced`, `test_store_without_conditional_writes_needs_overwrite` and
`test_upload_is_repeated_after_a_conflicting_request` in tests/test_archive_identity.py, and `test_archive_that_loses_a_race_leaves_no_state` in tests/test_archive_state.py.

**Since 0.8.0** the probe completes a multipart upload over an existing object. The simple write had passed a store that ignores the header only for a completion, and
credentials that could not write the probe had counted as a pass, so both commands still exited 0. Both cases now need `--overwrite`, except on Amazon's S3. The tests are
`test_store_that_ignores_the_condition_of_a_completion_needs_overwrite` in tests/test_archive_sidecars.py and `test_credentials_that_cannot_test_the_store_need_overwrite`.

**Cost.** Six small requests for each command that writes, and its credentials must permit the probe's key.
