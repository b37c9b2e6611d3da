# N18: Retention deleted rounds while a new `--follow` waited for its store

**Found.** An independent test of the operator's tools, by a model. With the store paused, `archive --round 1 --follow` ran for 10
s, and `--keep-rounds 1` still deleted rounds that the archive lacked.

**Cause.** The command checked the bucket, with a timeout of 60 s, before it logged the start of the archive.

**Fix.** The start is logged first. If the store refuses within 10 s, the command stops an archive that it has just created. A
later refusal stops nothing, since another follower may rely on the archive by then. A restart with a later `--round` gives up
rounds, so it still checks first.

**Test.** `test_retention_waits_before_the_first_request_to_the_store` in `tests/test_archive_identity.py`, which fails with
0.3.0. `test_refused_follower_leaves_a_started_archive_unchanged` guards the refusal.

**Cost.** A refused `--follow` leaves a start and a stop in the records. If it is killed between them, retention waits until
`--stop`.
