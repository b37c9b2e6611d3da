# N57: a revocation missed a site key of a skipped log

**Found by** an independent test of operator tools, by a model.

**Symptom.** After `--skip-silent`, `site revoke` and `site add`, a profile from the lost log still submitted.

**Cause.** A site's generation rose by one, so the restored log reached the generation that the lost one had issued. Revoking a revoked site did
nothing.

**Fix.** From feature version 5, each revocation moves the generation to the time in seconds, as for operators.

**Test.** `test_revocation_covers_a_site_key_of_a_skipped_log` in tests/test_merges.py.

**Cost.** None.
