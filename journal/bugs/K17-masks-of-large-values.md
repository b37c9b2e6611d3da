# K17: masks were computed from sums that one site dominated by its values

**Found by.** A review of the documents, by a model.

**Symptom.** With equal weights and one site's values 1,000 times the others', later sites got masks: up to a bit of each of that site's lanes for each rebase.

**Cause.** The rule that no site may have over an eighth of a masked sum used only the weights.

**Fix.** For that rule, a norm or largest magnitude of 2k times the round's median multiplies a site's weight by k. Both are in the offer. The factor 2
keeps ordinary differences between sites from turning masks off. A site that lies about its figures exposes only itself.

No rule on whole updates can tell that the other sites are near zero in one lane. docs/security.md states that, and `--spool-policy all` sends no masks.

**Test.** `test_no_mask_is_computed_from_a_sum_that_one_site_dominates_by_its_values` in tests/test_rebasing.py.

**Cost.** After a dropout, the segments behind such a site use the spool or resend whole blocks, as they do behind a heavy one. Not timed.
