# N114: without overtime, a site behind slowed aggregator links gets the reason `dropped_slow`

**Closed** by [one rule for slow sites](../slow-sites.md). The end of the overtime now gives `dropped_overtime`
(`test_lone_site_is_not_blamed_for_slowed_aggregator_links_without_overtime`). The rest describes the earlier rule.

**Found by** simulator seed 16923, and then repeated on real processes.

**Symptom.** The cutoff equals the deadline, so the round has no overtime. All aggregators' links became ten times slower, and the last site, which has the fastest uplink rate,
got `dropped_slow`. Its clock had passed its allowance, so the drop is right. The reason should be `dropped_overtime`, which does not blame the site.

**Cause.** At the end of the overtime, `check_deadline` chose the reason by `SiteRecord::is_slow`, which includes the reports with `is_link_suspect`.

**Fix, while another site is connected.** If that site's pongs are delayed, only `is_confirmed_slow` blames the last site.

**Open.** In the seed, all other sites were accepted and had disconnected. The reports then equal those for a site whose own uplink is slow, as in
[K9](K9-last-site-behind-slow-aggregator-links.md), so any rule on them gives both the same reason.

**Failed attempt.** With `is_confirmed_slow` alone the seed passed, and `test_slow_uplink_of_the_only_uploading_site_is_found` failed: a site on 3 Mbit/s got `dropped_overtime`.

**Tests.** `blame_the_last_site_without_overtime_unless_the_other_sites_pongs_are_queued`. The expected failure is in the known issues. It replaces
the seed's test, which any change to the simulator's event order could make pass without a fix.

**Cost.** None.
