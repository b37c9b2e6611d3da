# N69: A site that was revoked after its acceptance exited 3, and its update committed

**Found by.** An independent test of the client, by a model. N73 is a duplicate.

**Symptom.** `submit` gave `unauthorized`, and the result included the site.

**Cause.** The revocation refused the heartbeat that carries the outcome. A restarted `submit` failed even earlier, at its request for the round.

**Fix.** The leader answers a site's heartbeat for a hot round that has accepted the site. After `unauthorized`, `submit` sends one heartbeat. If that
is answered, it reads the round's model, hashes its update and repeats the offer, which the leader also permits until the site is admitted again.
Every other request stays refused.

**Rejected.** The heartbeat alone. It has no digest, so a `submit` of any other file would have exited 0 instead of reporting `conflict`.

**Test.** `test_site_that_is_revoked_after_its_acceptance_learns_of_the_commit` in tests/test_identity.py, which fails with 0.4.0, and
`test_submit_that_is_restarted_after_its_revocation_learns_the_outcome`, which fails with 0.6.0.

**Cost.** A revoked certificate can learn that a recent round accepted its site, and read that round's list of tensors.
