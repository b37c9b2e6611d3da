# N122: `archive` failed on a store that answers `If-None-Match` with 400

**Found by** a review of [N60](N60-concurrent-archives.md)'s fix, by a model.

**Symptom.** Behind a proxy that answered so, every `archive` without `--overwrite` failed at the completion. Release 0.4.0 sends no condition.

**Cause.** Only the status 501 counted as an unsupported header.

**Fix.** A 400 that is not transient counts too. If it has another cause, the request without the condition gets it again. A failed condition is 412 or 409.

**Test.** `test_store_without_conditional_writes_gets_the_object` in tests/test_archive_identity.py.

**Cost.** One more request before such an error is reported.

**Since 0.7.0** such a store [needs `--overwrite`](N60-concurrent-archives.md), and the test is `test_store_without_conditional_writes_needs_overwrite`.
