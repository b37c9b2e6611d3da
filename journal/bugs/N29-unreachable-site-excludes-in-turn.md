# N29: one unreachable site excluded every aggregator in turn

**Found by** an independent test of recorded histories, by a model.

**Symptom.** With 1 slice, a site that reached no aggregator caused 8 exclusions, and held a round with a limit of 17 s for 74 s.

**Cause.** A site that reaches none of several aggregators is ignored, but this one had only one target at a time. Each move reset its clock.

**Fix.** The rule now counts all aggregators that the site has reported since it last reached one. The same round commits after 21 s and one
exclusion.

**Test.** tests/test_lost_packets.py, `test_site_that_reaches_no_aggregator_excludes_at_most_one`.

**Failed attempts.** The first fix ignored such reports even if every site made them. An independent test blocked two owners in turn, and the slice never moved again. The
reports now count if most sites of the round make them (`test_only_slice_moves_past_several_unreachable_aggregators`).

[N44](N44-most-sites-reach-no-aggregator.md) has since replaced this rule.

**Cost.** None.
