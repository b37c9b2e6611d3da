# N185: one pause cost a site its overtime

**Found by** the simulator's seeds 41971, 50841 and 59929, the only failures of 40,000 to 59,999 on 0.5.0, and then repeated on real processes.

**Symptom.** A site paused for 4 s. One aggregator's link then slowed down, and the site got `dropped_slow` 21 s into a round with an overtime of 5 minutes.
Without the pause it was accepted.

**Cause.** A site that is behind at most aggregators at once is `is_confirmed_slow` for the round, and every later delay then counts as its own. A pause puts it behind at all of them.

**Fix.** That evidence leaves out the site's longest silence. `is_slow`, which chooses the reason in a round without overtime, is unchanged.

**Tests.** `test_site_that_has_paused_once_has_the_overtime_when_an_aggregator_link_slows_down` in tests/test_slow_links.py, and
`give_a_site_the_overtime_after_one_pause_while_the_other_sites_pongs_are_queued`. Both fail without the fix. The three seeds pass with it.

**Cost.** A slow site is confirmed later, by its longest silence. If the other sites are accepted in that time, it has the overtime.

**By design.** Two pauses still count, as does an uplink that is less than half as fast as the median one. Such a site has no overtime if the cluster's links slow down later.
Leaving out every pause would give the overtime to a site that keeps restarting.
