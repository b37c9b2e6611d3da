# N91: damaged records on an aggregator were never repaired

**Found by** an independent test of restores, by a model.

**Symptom.** Each aggregator in turn returned with bit flips in `metadata/`, and `status` became `healthy`. A later restore could continue only by discarding
committed rounds whose sums were intact.

**Cause.** A record counted as stored if its file name existed. Nothing read it before a recovery did.

**Fix.** An aggregator checks the checksum of every record at its start and whenever it verifies its sums, and reports that it lacks records until it has read
those of the kept rounds. In between it reads one of each kind a second, with the head and the configuration. A damaged file is fetched again.

**Test.** `test_damaged_metadata_files_are_fetched_again`.

**Cost.** Four small reads a second. A verification delays each confirmation by up to 100 ms while it runs.
