# N880: Sites read a cold round after it was hidden

**Found by** an independent test of access rules, by a model.

**Symptom.** A cold round that anyone had downloaded in the 30 s before `hide_round` stayed readable, for as long as sites kept asking.

**Cause.** The leader keeps the record of a cold round that is being downloaded. That copy had the flag of the time of its load, and each request renewed it.

**Fix.** Each request compares the copy's flag with the state's, and loads the record again if they differ. The other fields that can change do not decide access: `read_access` and
deletions are read from the state. The cost is one set lookup.

**Tests.** `test_cold_round_that_is_hidden_after_a_download_is_refused` in tests/test_read_access.py.
