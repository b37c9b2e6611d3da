# A4: `ca retire` ended running submits

**Found by** an independent test of keys and membership, by a model.

**How it showed.** A second process had renewed each profile, so `ca status` listed nobody. After `ca retire` the submits got `unauthorized`, and the round aborted.

**Cause.** Only an operator's client reloaded its profile.

**Fix.** Every client that has a profile reloads it in the background each second while it calls or dials, and at once after `unauthorized`.
A test of this fix, by a model, renewed a copy of a site's profile, and `ca retire` then succeeded before its deployment. As with [nodes](A6-deployed-config-adopted-late.md),
only a command that uses the certificate reports it now.

**Test.** `test_renewal_of_a_copy_leaves_the_site_listed_until_it_is_deployed` and `test_submit_outlasts_the_retirement_of_its_first_ca` in `tests/test_renewal.py`.

**Cost and limits.** One read of the profile a second in a running client. After `renew`, a site needs one more command before `ca retire`.
Of several profiles that one site uses, only the newest counts.
