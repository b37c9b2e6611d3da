# N185: one pause cost a site its overtime

**Closed** by [one rule for slow sites](../slow-sites.md). The longest pause is no lag, and no evidence outlasts the next report
(`test_site_that_has_paused_once_has_the_overtime_when_an_aggregator_link_slows_down`). The rest describes the earlier rule.

**Found by** the simulator's seeds 41971, 50841 and 59929, the only failures of 40,000 to 59,999 on 0.5.0, and then repeated on real processes.

**Symptom.** A site paused for 4 s. One aggregator's link then slowed down, and the site got `dropped_slow` 21 s into a round with an overtime of 5 minutes.
Without the pause it was accepted.

**Cause.** A site that is behind at most aggregators at once is `is_confirmed_slow` for the round, and every later delay then counts as its own. A pause puts it behind at all of them.

**Failed attempt.** That evidence left out the site's longest silence. The three seeds and the tests below passed. The fault harness's `late site` then stalled in CI, with a site that
restarted every 2 s and sent 1 kB each time. At an aggregator that gets none of those bytes, its whole wait is one silence, while its heartbeats report progress. Such a site had the whole
overtime, so the change was undone. `drop_a_site_that_reports_progress_while_no_aggregator_receives_from_it` fails with it. Leaving out at most one site timeout might fix both, and was not tried.

**Tests.** The expected failures are `test_site_that_has_paused_once_has_the_overtime_when_an_aggregator_link_slows_down` in the known issues, and
`give_a_site_the_overtime_after_one_pause_while_the_other_sites_pongs_are_queued`.
