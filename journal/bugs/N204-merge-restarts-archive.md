# N204: a merge starts a stopped archive again (open)

**Found by** a review of the restores, by a model, and then repeated on real processes.

**Symptom.** `archive --stop` succeeded in the lost log. After a merge of diverged logs `status` listed the archive again. Retention then waits for it, until the command is repeated.

**Cause.** A stop leaves no record in the state, so a merge cannot tell it from a start in the other log. It keeps the archives of both, which deletes no unarchived round.

**No fix was tried.** A record of the last change for each archive, as [N200](N200-merge-reverts-independent-changes.md) added for caches, would tell them apart. It would also let the merge end a wait that a follower of the other log relies on.

**Test.** `test_merge_keeps_an_archive_stopped` in `tests/known_issues/test_restores.py` is an expected failure.
