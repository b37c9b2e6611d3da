# A5: `ca retire` locked out a site with an unused token

**Found by** an independent test of access control, by a model.

**Symptom.** An enrolled site was invited again. `ca status` did not list it, and an unforced `ca retire` locked it out.

**Cause.** Any site with an open invitation counted as having no certificate.

**Fix.** From feature version 4, an invitation records whether the site may already have a key. Only a site without one, and without a
reported certificate, is exempt.

**Test.** `test_only_a_site_without_any_key_is_exempt_from_renewal`, which fails on 0.3.0.

**Cost.** For an invitation from before the upgrade, only a reported certificate is known.

## Two unlisted profiles that `ca retire` refuses

Both were reproduced on 0.5.0, and neither is a bug: the site keeps a credential that works, and the other fails with `unauthorized`.

| Profile | Why `ca status` cannot list it | The site continues with |
|---|---|---|
| An unused copy of one that has renewed | The cluster sees the same requests whether or not the copy exists | The renewed file |
| One that was never used, of a site that 0.3.0 invited again | 0.3.0 stored the same state as for a site without a key | Its open token. Once that expires, the site is listed |
