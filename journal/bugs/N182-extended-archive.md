# N182: retention deleted a round with which `--follow` extended an archive

**Found by.** An independent test of the operator's tools, by a model.

**Symptom.** An archive had no lag, and its store was paused. `archive --follow --round 1` was started to add earlier rounds. A commit in the next
10 s made retention delete round 1, which was never archived.

**Cause.** Since N18, a `--round` that could give up rounds applies only after the bucket's check. An archive without lag has no next round, and the
comparison took every `--round` for a later one.

**Fix.** The next round of such an archive is the one after the latest commit.

**Test.** `test_retention_waits_for_an_extension_before_the_first_request_to_the_store` in tests/test_archive_identity.py.

**Cost.** None.
