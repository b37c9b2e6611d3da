# N885: The open status page had a value of a site's update

**Found by** an independent test of access rules, by a model.

**Symptom.** For an outlier, `/status.json` had the norm or the largest element of its update, without a certificate. A warning repeated it with three digits.

**Cause.** The page served the operator's whole status.

**Fix.** The page leaves out `outliers`. The warning names the sites and the statistic, and `round show` has the values.

**Tests.** `test_status_page_names_an_outlier_without_its_values` in tests/test_outliers.py.
