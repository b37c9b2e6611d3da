# A5: `ca retire` locked out a site with an unused token

**Found by** an independent test of access control, by a model.

**Symptom.** An enrolled site was invited again. `ca status` did not list it, and an unforced `ca retire` locked it out.

**Cause.** Any site with an open invitation counted as having no certificate.

**Fix.** From feature version 4, an invitation records whether the site may already have a key. Only a site without one, and without a
reported certificate, is exempt.

**Test.** `test_only_a_site_without_any_key_is_exempt_from_renewal`, which fails on 0.3.0.

**Cost.** For an invitation from before the upgrade, only a reported certificate is known.
