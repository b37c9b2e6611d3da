# N866: The checks of an update made its site late

**Found by** independent tests of rounds and of restores, by models.

**Symptom.** With a BatchNorm counter, `submit` offered only after all other sites had downloaded the base. And an outage of the coordinators during the comparison with the base made it `late`.

**Cause.** The check's download of one slice counted as the site's second download, which waits for all first ones. The wait for the leader was measured before the update was read, so a later one counted as hashing.

**Fix.** The checks' downloads get the first position. Everything but the pass over the update counts as waiting, of which the leader credits at most its own outage.

**Cost.** An untrained update without digests can download a whole result ahead of other sites, once, before it is refused.

**Tests.** `test_check_of_a_counter_does_not_wait_for_the_downloads_of_other_sites` and `test_outage_of_the_coordinators_during_the_comparison_makes_no_site_late` in tests/test_unchanged_updates.py.
