# N240: an untrained update was averaged

**Symptom.** A site submitted the base itself. With 9, 9 and the base 8, the round committed 8.67.

**Cause.** Nothing compared an update with its base.

**Fix.** `submit` refuses weights that equal the base or an earlier commit, and a delta of zeros. [The journal entry](../unchanged-updates.md) has the options and the cost.

**Tests.** tests/test_unchanged_updates.py, and `test_unchanged_...` in python/tests/test_ranks.py and python/tests/test_flower_strategy.py.

The first fix compared only with the base, and needed the site's own `fetch` of it if counters had changed or the result was widened. The site now keeps the digests of the results that it has seen,
and downloads the slices that no digest decides.

**What no rule can tell apart.** A model of which neither the site nor the cluster has a digest is like any trained one: a commit that was deleted before the site first saw it. The site keeps six results, so others pass too.
A published model's offer outlasts its deletion, but sites may not read it, and it covers the counters.

**A failed download.** Release 0.7.0 offered the update if the slices that no digest decides could not be downloaded, or if the earlier commits could not be listed. Now `submit` outlasts an outage
of the coordinators, and exits 5 without an offer in one of the holders. If the result is deleted or withheld, it refuses only if some slices are equal and none differs, even in a counter. Any other refusal could exclude a sound site for good,
as a second test showed for a site that trains only the tensors beside its counters.
An independent test of this fix, by a model, found two faults in its first form (N961): an unreachable earlier commit blocked trained updates, and a warning for the deleted one was never printed.
The cost is that a site without digests cannot offer while both holders of such a slice of its base are down, unless it passes `--allow-unchanged`.
The test is `test_update_is_not_offered_while_its_comparison_cannot_be_downloaded`.

**A commit that was deleted before the site joined.** Its record keeps one digest over all slices, which the view of a deleted round now has. That allows no early end of the comparison, so a site hashes
its whole update only until one has differed, which is usually once. Hashing every update would find any commit, and was put off: it costs each site a BLAKE3 pass in every round.
The test is `test_model_that_was_deleted_before_the_site_joined_is_refused`. Older commits that the site has forgotten still pass (tests/known_issues/test_updates.py).
