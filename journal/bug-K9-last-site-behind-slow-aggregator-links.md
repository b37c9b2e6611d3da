# K9: the last site is dropped as slow when the aggregators' links slow down

**Found by** a review of the documented limits, by a model.

**Symptom.** If the aggregators' links slow down when one or two sites remain, those get `dropped_slow` before the overtime ends. A simulator seed with ten times
slower links showed the same on one build.

**Cause.** They are compared with sites that sent earlier, over faster links.

**Open.** One fix was designed and not built: count a delay as the site's own only if other sites were faster at the same time. But a site behind a slow uplink often
offers after the others have sent everything. The aggregators then observe what they observe here, and that site must not get the overtime. Telling the two apart
needs a probe of the aggregator's public link.

**Test.** `test_last_site_has_the_overtime_when_the_aggregator_links_slow_down`, an expected failure.
