# N902: a revoked site could not learn its outcome in a cold round

**Found by** an independent test of the core, by a model.

**Symptom.** A site was accepted and revoked. Four commits later its repeated `submit` exited 3, although its update was in the result.

**Cause.** The exception for such a site looked only at the rounds in memory.

**Fix.** It loads the record, which is read before the leader's lock is taken.

**Cost.** A revoked certificate can cause one read of the history file for each connection.

**Test.** `test_revoked_site_learns_the_outcome_of_a_cold_round` in tests/test_identity.py.
