# N114: without overtime, a site behind slowed aggregator links gets the reason `dropped_slow`

**Open. Found by** simulator seed 16923. No run on real processes has shown it, and none has tried to.

**Symptom.** The cutoff equals the deadline, so the round has no overtime. All aggregators' links became ten times slower, and the last site, which has the fastest uplink rate,
got `dropped_slow`. Its clock had passed its allowance, so the drop is right. The reason should be `dropped_overtime`, which does not blame the site.

**Cause,** as read from `--trace 16923` and the code. Every report had `is_link_suspect`. At the end of the overtime, `check_deadline` chooses the reason by `SiteRecord::is_slow`,
which includes such reports. The earlier drops use `is_confirmed_slow`, which leaves them out since the fix of [K9](bug-K9-last-site-behind-slow-aggregator-links.md).

**No fix was tried.** The candidate is `is_confirmed_slow` in that branch too. A site that is slow and sends alone would then get `dropped_overtime`, so the change needs the process tests of slow sites.

**Test.** `blame_no_site_for_slow_aggregator_links_without_overtime` in crates/simulator/tests/seeds.rs, an expected failure. Any change to the simulator's event order can make the seed pass without a fix.
