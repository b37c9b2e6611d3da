# N26: `renew` failed a running `verify`

**Found by** an independent test of operator tools, by a model.

**How it showed.** The `verify` of an optimizer round could no longer read its base.

**Cause.** Only control calls reloaded the profile, and the read of the base makes none.

**Fix.** An operator's client reloads it before each connection to an aggregator.

**Test.** `test_verify_of_an_optimizer_round_outlasts_a_renewal` in `tests/test_renewal.py`.

**Cost and limits.** One read of the profile for each such connection.
