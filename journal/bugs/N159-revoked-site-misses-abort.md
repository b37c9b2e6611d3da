# N159: A site that was revoked after its acceptance exited 3 when its round aborted

**Found by** an independent test of the clients, by a model.

**Symptom.** `submit` gave `unauthorized` instead of `aborted`, so it did not say whether the update was included.

**Cause.** [N69](N69-revoked-after-acceptance.md)'s fix answers only an accepted site, and an abort clears the acceptance.

**Fix.** The leader also answers the heartbeat of a site that an aborted round had not dropped.

**Test.** `test_site_that_is_revoked_after_its_acceptance_learns_of_the_abort` in tests/test_identity.py.

**Cost.** A revoked certificate can learn that a recent round with its offer aborted.
