# N69: A site that was revoked after its acceptance exited 3, and its update committed

**Found by.** An independent test of the client, by a model. N73 is a duplicate.

**Symptom.** `submit` gave `unauthorized`, and the result included the site.

**Cause.** The revocation refused the heartbeat that carries the outcome.

**Fix.** The leader answers a site's heartbeat for a hot round that has accepted the site. Every other request stays refused.

**Test.** `test_site_that_is_revoked_after_its_acceptance_learns_of_the_commit` in tests/test_identity.py, which fails with 0.4.0.

**Cost.** A revoked certificate can learn that a recent round accepted its site. A `submit` that is restarted after the revocation still
exits 3.

**Open.** That restart needs the model and a repeated offer before its first heartbeat, and a revoked certificate gets neither.
`test_submit_that_is_restarted_after_its_revocation_learns_of_the_commit` in tests/known_issues/test_keys.py is the expected failure.
