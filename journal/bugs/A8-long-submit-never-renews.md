# A8: a long `submit` never renewed

**Found by** an independent test of keys and membership, by a model.

**How it showed.** `ca status` still listed the site 11 minutes after a rotation.

**Cause.** Heartbeats bypassed the function that renews a due certificate.

**Fix.** The background task of [A4](A4-retirement-ends-submit.md), which every control call starts, also renews. It delays no heartbeat.

**Test.** `test_long_submit_renews_within_ten_minutes` in `tests/test_renewal.py`. It steps the site's monotonic clock.

**Cost and limits.** One more control call for each site in 10 minutes.
