# N80: a corrupt inode in metadata/ stopped the mirror or the start

**Found by** an independent test of storage, by a model.

**Symptom.** With a corrupt inode of `configuration` or of the last page of actions, an aggregator stored no later record, and `status` was `healthy`.
With one of `head`, it exited at every start.

**Cause.** ext4 can neither replace nor delete such a file, and each part has a fixed name. A failed store was only logged, and the aggregator compared its
records with the outdated head.

**Fix.** An unreadable file counts as missing, and its successor has the prefix `spare-`. After any failed store, the aggregator reports that it lacks records.

**Test.** `test_unreadable_metadata_file_is_stored_again` and `test_status_is_not_healthy_while_the_metadata_cannot_be_stored`.

**Cost.** None measured.

## Unreadable directories

**Symptom.** An unreadable `metadata/`, `work/`, `sums/` or `cold/` stopped the start, so the disk's other copies were out of service too.

**Fix.** The first three are replaced by a directory with the prefix `spare-`. Without `cold/`, results stay in `sums/`.

- Sums are read from both directories whenever they are readable, since either may hold a last copy. While one is not, the aggregator reports that it may have
  further sums, so no round counts as lost.
- `spare-metadata/` stays in use once it has a file. The original's head is then outdated, and would deny confirmed changes in a restart's check. An empty
  directory has no head, and counts as silent. If the spare directory is unreadable as well, the start fails.

**Test.** `test_aggregator_starts_with_an_unreadable_directory`, the two tests that follow it, and the `cold` case of `test_corrupt_inode_is_repaired`.

**Cost.** The unreadable files keep their space, outside `disk_limit`, until the file system is repaired.
