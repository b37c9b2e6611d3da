# N881: Copied tensors published one site's update despite its cohort

**Found by** an independent test of access rules, by a model.

**Symptom.** An operator with the role `rounds` published the model with `--copy '*'`. The next result was the lowest site's whole update, although that site had `--min-cohort 8`.

**Cause.** `submit` compared only `min_sites`. A copied tensor comes from one site, however many the round has.

**Fix.** With a cohort above 1, `submit` refuses a model that copies any tensor but those of dtype I64 and BOOL, which no operator chooses. The site opts in by globs. One switch was rejected:
a site that needs it for one F64 tensor would again expose all. The rule includes integer codes of quantized weights, which are values of the site too.

**Cost.** A site with a cohort and such a model must add `--allow-copied`. It also reads the tensor list, if the model has any copied tensor.

**Tests.** `test_min_cohort_refuses_copied_tensors_unless_the_site_permits_them` in tests/test_read_access.py.
