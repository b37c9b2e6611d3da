# N112: a site with a slower uplink was dropped as slow while the aggregators were at `max_ingress`

**Found by** simulator seed 16569. Two runs of 0.4.0 on real processes did not show it: 53 sites of 2 MB with uplinks of 4.8 to 19 Mbit/s, and two aggregators at 600 or 900 kB/s.

**Symptom.** Three healthy sites got `dropped_slow` in the overtime. Their uplinks carry 300 bytes/s, and the median site's 900. An update takes them 2.9 s, and their allowance was 5.8 s.
Both aggregators had full links, with 53 sites.

**Cause,** as read from `--trace 16569` and the code. On aggregator 0, these sites had all sent 448 bytes:

| Uplink, bytes/s | `wait_ms` | `peak_silent_ms` |
|---|---|---|
| 300 | 17,900 to 18,400 | 2,800 to 2,950 |
| 600 | 9,250 to 11,350 | 2,300 to 3,100 |
| 1,200 | 2,650 | 950 |

The first dropped site had sent 1,206 bytes to both aggregators, which takes its uplink 4 s. Most of its 18.4 s therefore passed in the aggregator's queue.

1. Sites that get credit together reach the full link in the order of their uplink rates, so the slower ones wait behind the others for each block. 32 blocks take that link 3.4 s.
2. `LeaseTable::advance_time` stops a site's clock at `max_ingress` only while its rate is at least half of the senders' mean. That mean is the total rate divided by the present number of senders,
   so it rises as the queue drains. The clocks of the last sites in the queue then run.
3. The median comes from clocks that were mostly stopped: other sites had `wait_ms` 0 after over a second of waiting. The ratio reached 4.7, above `CONTENDED_SLOW_FACTOR`.

**Fix.** The mean in 2 divides by the mean number of senders over the same time as the rate, if that is higher than the present number. A site below half of
that mean still has a running clock, and is still compared as in 3. That is what drops a slow site under `max_ingress`.

**Tests.** `stop_the_clock_of_the_last_site_in_the_queue_of_a_throttled_aggregator`, and the seed, as `keep_a_site_with_a_slower_uplink_at_max_ingress`.

**Cost.** After many senders finish, a slow site's clock can stay stopped for some seconds longer, while the aggregator is still at its limit.
