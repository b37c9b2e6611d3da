# N202: no change was confirmed for long after a merge

**Found by** a review of the aggregators' copy of the metadata, by a model.

**Symptom.** After `recover` had merged diverged logs with 200 kept rounds, and with an fsync of 20 ms on the aggregators, the next `site revoke` succeeded after 10.4 s. The time grows with the kept rounds, and commands exit 5 meanwhile.

**Cause.** Any record can differ after a merge, so an aggregator fetched and synced each one again before it stored the head. A failed read started that over.

**Fix.** It verifies the stored record, asks the leader only for the checksum, and fetches the record if they differ. The same command then took 0.3 s. Each figure is from one run on a loaded machine.

**Test.** `test_aggregators_rewrite_only_the_records_that_differ_after_a_merge`, which fails on 0.5.0.

**Cost.** One more request for each record that differs. The wait still grows with the kept rounds, by one read and one request for each.
