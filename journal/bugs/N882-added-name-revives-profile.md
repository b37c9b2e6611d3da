# N882: adding a name revived the profiles of a skipped log

**Found by** an independent test of restores, by a model.

**Symptom.** An administrator was added and revoked after a backup. After `recover --skip-silent` the revocation could not be repeated, and adding the name as a `reader` made the earlier profile an administrator's again.
A site's earlier certificate returned in the same way.

**Cause.** An unknown name could not be revoked, an addition revoked nothing, and the role came from the certificate alone.

**Fix.** From feature version 8 on:

- Revoking an unknown name or ID stores it as revoked. The command says that it was unknown, because it may be a typing error.
- Adding an unknown or revoked operator revokes all earlier generations. So does adding such a site after a skip. Without a skip no site certificate can be lost, and each aggregator would store an entry for every site.
- Generations follow the wall clock, so a skipped log with a fast clock was beyond any revocation. A skip now moves them two days ahead.
- The leader and `recover` refuse a certificate whose role differs from the log's. A merge revokes the certificates of the role that does not stay.

An independent test of the fix, by a model, found that the merge then revoked the new profile too, if the earlier one had renewed itself or added the name. A merge now revokes a name only if such a certificate is still valid.

**Cost.** A site that is added again after a skip needs its new profile, also after the merge.

**Tests.** tests/test_merge_conflicts.py, and `no_certificate_of_a_skipped_log_outlasts_a_revocation_or_an_addition_of_its_name`.
