# N80: a corrupt inode in metadata/ stopped the mirror or the start

**Found by** an independent test of storage, by a model.

**Symptom.** With a corrupt inode of `configuration` or of the last page of actions, an aggregator stored no later record, and `status` was `healthy`.
With one of `head`, it exited at every start.

**Cause.** ext4 can neither replace nor delete such a file, and each part has a fixed name. A failed store was only logged, and the aggregator compared its
records with the outdated head.

**Fix.** An unreadable file counts as missing, and its successor has the prefix `spare-`. After any failed store, the aggregator reports that it lacks records.

**Test.** `test_unreadable_metadata_file_is_stored_again` and `test_status_is_not_healthy_while_the_metadata_cannot_be_stored`.

**Cost.** None measured. An unreadable `metadata/`, `work/` or `sums/` still stops the start with its error, as for [L18](bug-L18-corrupt-inode.md).
No fix for that was tried. `test_aggregator_starts_with_an_unreadable_directory` in tests/known_issues/test_disk_errors.py is an expected failure.
