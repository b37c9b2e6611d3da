# N894: the estimated end counts a site that is about to be dropped

**Found by** a model, on the status page.

**Symptom.** With one site at 35 kB/s, the page estimated 38 minutes, 7 s before the round dropped that site and committed.

**Cause.** The estimate extrapolated every sending site, whatever the deadline would do.

**Fix.** It leaves out the sites that are behind, are not catching up, and are few enough to be dropped early. With only those left, the end is unknown.

**Cost.** A site that is behind and then speeds up is missing from the estimate until it does.

**Test.** `estimate_no_end_from_a_site_that_the_deadline_will_drop`.
