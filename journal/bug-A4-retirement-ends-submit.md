# A4: `ca retire` ended running submits

**Found by** an independent test of keys and membership, by a model.

**How it showed.** A second process had renewed each profile, so `ca status` listed nobody. After `ca retire` the submits got `unauthorized`, and the round aborted.

**Cause.** Only an operator's client reloaded its profile.

**Fix.** Every client that has a profile reloads it in the background each second while it calls or dials, and at once after `unauthorized`.

**Test.** `test_submit_outlasts_the_retirement_of_its_first_ca` in `tests/test_renewal.py`.

**Cost and limits.** One read of the profile a second in a running client. A site that renews a copy must deploy it before `ca retire`, because its newest certificate counts.
