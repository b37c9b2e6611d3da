# K9: the last site is dropped as slow when the aggregators' links slow down

**Closed** by [one rule for slow sites](../slow-sites.md). A round of fewer than 5 sites keeps its last site, also behind a policer
(`test_last_site_has_the_overtime_when_the_aggregator_links_slow_down_without_a_queue`). A larger round can lose 5% of its sites or 2, which is now the documented rule. The rest describes the earlier rule.

**Found by** a review of the documented limits, by a model.

**Symptom.** If the aggregators' links slowed down when one or two sites remained, those got `dropped_slow` before the overtime ended. A simulator seed with ten times
slower links showed the same on one build.

**Cause.** They are compared with sites that sent earlier, over faster links.

**Fix, for links with one queue.** The pongs of sites that are not sending cross the aggregator's link, and not the slow site's uplink. A report on one or two sites counts
against them only while another site's pongs are prompt. Without such a site they have the overtime. The simulator delays the pongs on a slowed link.

**Open.** A policer or a fair queue delays no pong. The aggregators then observe exactly what they do when a site with a slow uplink offers after the others have sent, and that
site must not get the overtime. No passive rule is right in both cases. The probe that could tell them apart [stopped the fold](../deadlines.md), and was removed.
Another probe was considered and not built: an idle site sends padding. To show spare capacity it must outlast a policer's burst and a distant site's slow start, both unknown, and each
probe that falls short gives a slow site the whole overtime.

**Rejected.** Counting a delay as the site's own only if others were faster at the same time. Slow sites download last and so offer last, and would cost most rounds their overtime.

**Test.** tests/test_link_queues.py, `test_last_site_has_the_overtime_when_the_aggregator_links_slow_down`, and `give_the_last_sites_the_overtime_while_the_other_sites_pongs_are_queued`.


**Cost.** A field in the reports. A slow site gets the overtime if it begins to send only after all others are accepted.

**Related.** [N114](N114-slow-reason-without-overtime.md) has the same limit. [N186](N186-several-last-sites-behind-slow-links.md) extends the fix, and the limit, to more than two sites.
