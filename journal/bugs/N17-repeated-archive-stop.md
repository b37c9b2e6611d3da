# N17: A repeated `archive --stop` stopped the archive in another store

**Found.** An independent test of the operator's tools, by a model. Two stores had an archive under one URL. The second `--stop`
for one of them ended the other's follower, and retention deleted rounds that no archive had.

**Cause.** The endpoint was ignored once only one archive had the URL.

**Fix.** A given endpoint must match. No endpoint can mean Amazon's S3 or an empty environment, so it names the only archive of
the URL only if the records of actions show none in Amazon's S3 under that URL.

**Test.** `test_repeated_stop_leaves_the_archive_in_another_store` in `tests/test_archive_identity.py`, which fails with 0.3.0.
The case with Amazon's S3 is not tested.

**Cost.** `--stop` under an unrelated `AWS_ENDPOINT_URL` is refused. Without an endpoint it reads the records of actions.
