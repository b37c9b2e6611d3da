# A7: `ca rotate` could not finish with a read-only configuration

**Found by** an independent test of keys and membership, by a model.

**How it showed.** Each repetition failed, also after the new CA was deployed, so `ca status` named the previous CA for good.

**Cause.** A coordinator wrote its file even if that already had the key.

**Fix.** It confirms a CA that its file has, without a write.

**Test.** `test_rotation_finishes_after_the_deployment_of_a_coordinator_config` in `tests/test_renewal.py`.

**Cost and limits.** Between an interrupted rotation and its repetition, `ca status` still names the logged CA, while some coordinators sign with the next.
