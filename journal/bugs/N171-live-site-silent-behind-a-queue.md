# N171: A live site behind a congested shared uplink was dropped

**Found by** CI on an overloaded machine: `test_sites_behind_one_congested_uplink_are_not_dropped` failed once, and then in 4 of 48 runs on starved cores.
Seven sites share 1 Mbit/s, with a queue of up to 7 s. A node had received nothing from one of them for 30 s. K10 may be the same bug.

**Cause**, from samples of `ss` during two failures. The queue filled while the site dialed. A new connection's retransmission timeout is three round trips,
here 17 to 31 s, and each lost packet of its TLS handshake cost one. Opening a connection took over 40 s, but a queue raised the site timeout to 30 s at most.

**Fix.** Aggregators also report the reconnection time of the connections whose pong is overdue now, without a bound. While that exceeds the site timeout, the timeouts
of all sites run 2 to 4 times slower. The site's own path cannot decide this: in both failures, no aggregator had completed a TLS handshake with it.

| Uplink, 9 to 12 runs at once on 2 cores | Runs with a drop in 0.5.0 | With the fix |
|---|---|---|
| 0.25 Mbit/s | 3 of 18 | 0 of 40 |
| 0.5 Mbit/s | 1 of 20 | 0 of 48 |
| 1 Mbit/s, the CI test's workload | 0 of 30 | 0 of 96 |

**Tried and not kept.** A bound of 3 s on the retransmission timeout, set with `net.ipv4.tcp_rto_max_ms`, had 0 drops in 18 runs at 0.25 Mbit/s. But it needs Linux 6.15,
and a bound below the round trip would repeat every packet that waits in a router's queue. The tests cannot show that, because their queue is on the sender's host.
Replacing a connection was not tried: the handshakes of new connections were what stalled.

**Tests.** In tests/test_link_queues.py, `test_site_that_is_silent_for_45_seconds_while_a_path_has_a_queue_of_10_seconds_is_kept` fails without the fix, and
`test_sites_behind_one_uplink_with_a_queue_of_14_seconds_are_not_dropped` is no longer an expected failure. The CI test is unchanged.
`keep_a_silent_site_longer_only_while_a_path_has_a_long_queue` in crates/core checks the bounds.

**Cost.** While any connected site has a retransmission timeout above 5 s, a dead site is dropped after up to 120 s instead of 30 s, and at most 30 s after that queue ends.
The report has one more field, which older nodes ignore.

**Open.** The queue must show on an open upload connection of some site. If it appears at once, the site may replace its connections before they measure it.
The test with 45 s avoids that with a retransmission timeout of 20 s. Without it, it is the expected failure `test_site_that_is_silent_beside_a_sudden_queue_is_kept`:
3 of 4 runs dropped a site, and 2 of them the site behind the queue, which was never cut off.
