# N171: A live site behind a congested shared uplink is dropped (open)

**Found by** CI on an overloaded machine: `test_sites_behind_one_congested_uplink_are_not_dropped` failed once. Seven sites share 1 Mbit/s, with a queue of up to 7 s.

| Build | 12 runs at once on 2 cores | Up to 24 runs at once on 8 cores or more |
|---|---|---|
| dd0aa4b | 1 of 48 failed | 0 of 6 |
| 799fdf0, with the fixes of N116 and H11 | 4 of 48 | 0 of 84 |

These counts do not show whether those fixes made it more frequent. In each inspected failure, the leader or an aggregator had received nothing from one site for 30 s,
which is the highest `site_timeout` under congestion. K10 may be the same bug.

**Likely cause**, not confirmed by a packet trace. With a round trip of 7 s, two lost retransmissions make TCP wait for over 30 s.

**No fix was tried.** A higher limit would keep dead sites longer too. A site could instead replace a connection whose retransmission timeout has grown beyond half the limit.

**Test.** The test above is unchanged. `test_sites_behind_one_uplink_with_a_queue_of_14_seconds_are_not_dropped` in `tests/known_issues/test_link_queues.py` is an expected failure,
and failed in 2 of 8 runs.
