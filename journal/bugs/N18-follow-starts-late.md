# N18: Retention deleted rounds while a new `--follow` waited for its store

**Found.** An independent test of the operator's tools, by a model. With the store paused, `archive --round 1 --follow` ran for 10
s, and `--keep-rounds 1` still deleted rounds that the archive lacked.

**Cause.** The command checked the bucket, with a timeout of 60 s, before it logged the start of the archive.

**Fix.** The start is logged first. The command stops an archive that it has just created only if the store answers within 10 s
that the bucket does not exist. A `--round` that could give up rounds of an existing archive applies after the check.

**Failed attempt.** The first fix stopped a new archive after any refusal, and applied `--round` early if the archive had no lag. An
independent test, by a model, lost a working follower's rounds in both ways. `test_follower_with_wrong_credentials_releases_no_round` covers them.

**Test.** `test_retention_waits_before_the_first_request_to_the_store` in `tests/test_archive_identity.py`, which fails with
0.3.0. `test_refused_follower_leaves_a_started_archive_unchanged` guards the refusal.

**Cost.** After a first `--follow` with wrong credentials, retention waits until `--stop`. The error says so.
