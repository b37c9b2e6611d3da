# K34: `status` counted a shared file system once for each aggregator

**Found by** a review of the documented limits, by a model.

**Symptom.** With four aggregators on one file system, `status` counted 76,045 rounds that would fit, where the free space held about 30,000.

**Cause.** Each aggregator reported all the free space as its own.

**Fix.** A report names the file system by boot ID and device number, with its free space and the part that the aggregator claims. The count subtracts
what the claims exceed it by.

**Test.** `test_rounds_until_disk_full_counts_a_shared_file_system_once`.

**Cost.** None measured. The check of an opening still uses each aggregator's own figure.
