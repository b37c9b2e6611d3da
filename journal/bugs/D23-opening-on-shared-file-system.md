# D23: an opening counted a shared file system once for each aggregator

**Found by** a review of the documented limits, by a model.

**Symptom.** A round opened although its two copies did not fit.

**Cause.** Only `rounds_until_disk_full` corrected the claims.

**Fix.** Every use of an aggregator's free space takes its share, as in [N816](N816-spools-fill-shared-file-system.md). Each failure domain has the same weight.

**Cost.** None.

**Tests.** `test_round_is_refused_if_it_exceeds_a_shared_file_system`.
