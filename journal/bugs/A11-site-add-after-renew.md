# A11: `renew` failed a running `site add`

**Found by** an independent test of keys and membership, by a model.

**How it showed.** The command ended with `unauthorized` after some of its profiles.

**Cause.** It built its client without the path of the profile, and certificate requests bypassed the reload.

**Fix.** Both follow the profile now. `site invite`, `operator add`, `backup create` and `node add` had the same mistake.

**Test.** `test_site_add_outlasts_a_renewal` in `tests/test_renewal.py`.

**Cost and limits.** None.
