# N45: healthy sites were dropped for two unreachable owners, after half of the sites had died

**Found by** an independent test of the fix for N29, by a model.

**Symptom.** With 1 slice and two unreachable owners in turn, the slice stayed on the second, and the healthy sites got `dropped_unreachable`.

**Cause.** Reports of a second failure counted only if most of the round's members made them, and dead members make none.

**Fix.** That of [N44](N44-most-sites-reach-no-aggregator.md), which counts no members.

**Test.** tests/test_lost_packets.py, `test_only_slice_moves_past_unreachable_aggregators_after_half_of_the_sites_died`.

**Cost.** See N44.
