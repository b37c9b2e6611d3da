# N204: a merge started a stopped archive again

**Found by** a review of the restores, by a model, and then repeated on real processes.

**Symptom.** `archive --stop` succeeded in the lost log. After a merge of diverged logs `status` listed the archive again, and retention waited for it.

**Cause.** A stop left no record in the state, so a merge could not tell it from a start in the other log. It kept the archives of both.

**Fix.** From feature version 7, each start and stop is recorded like a change of a setting, and the later one decides. Without a record the archive stays, which deletes no unarchived round.

Each start of `archive --follow` counts, also for a known archive. So a stop in the lost log does not end the wait for a follower that was started on the restored log afterwards.

**Cost.** The state keeps one record for each destination that was ever used.

**Tests.** `test_merge_keeps_an_archive_stopped` in `tests/test_merges.py`. `merged_archive_follows_its_last_start_or_stop` has each order of a start and a stop.
