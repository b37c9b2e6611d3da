# N186: three or more last sites were dropped when the aggregators' links slowed down

**Closed** by [one rule for slow sites](../slow-sites.md). More than 2 sites, and 5%, have the overtime
(`test_several_last_sites_have_the_overtime_when_the_aggregator_links_slow_down`). Fewer can be dropped, as in K9. The rest describes the earlier rule.

**Found by** a model, from the reports in simulator seed 59929, and shown on real processes.

**Symptom.** Five of eight sites had sent, and all aggregators' links slowed down. The other three got `dropped_slow` 28 s into a round with an overtime of 5 minutes.

**Cause.** [K9](K9-last-site-behind-slow-aggregator-links.md)'s fix looked at the pongs only while one or two sites were awaited, because three or more are compared with each other.
But the median of the current sites includes those that have sent and wait for their acceptance. While these are half or more, it is the rate of the earlier, faster links.

**Partial fix.** While an aggregator has a connected site that it does not await, only the awaited sites that are not slow count toward the three. With fewer, its report needs a prompt pong.

**Rejected.** Requiring a prompt pong for every report: the links of a large round are always full, so no slow site would be found before its end. Leaving the finished sites out
of the median: three slow sites would then be their own median.

**Tests.** `test_several_last_sites_have_the_overtime_when_the_aggregator_links_slow_down` in the known issues, and
`give_several_last_sites_the_overtime_while_the_other_sites_pongs_are_queued`. The first failed its one run on 0.5.0, and passed 7 of 7 together with
[N185](N185-pause-counts-as-slow.md)'s change. Since that was undone, it has failed 2 of 5 runs on starved cores, for a cause that was not traced. It is an expected failure, with its workload unchanged.

**Cost.** Three or more slow sites have the overtime if no other site's pong is ever prompt, as one or two already had.

**What remains.** K9's policer or fair queue delays no pong, for any number of last sites. A site can also be found slow in the seconds after the slowdown in which three others,
which had sent most of their bytes, still look fast. `give_the_overtime_to_a_site_that_starts_as_the_links_slow_down` is the expected failure.
