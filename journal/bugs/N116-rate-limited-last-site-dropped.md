# N116: a rate-limited last site was dropped when one aggregator lost its large packets

**Found by** an independent test of the fixes, by a model. It was a gap in the fix for N61. 0.4.0 drops the site too (2 of 2 runs).

**Symptom.** One aggregator lost packets above 4,000 bytes while only one site uploaded, with `--max-rate 1000kB/s`. The site got `dropped_unreachable` or
`dropped_slow`, and the round aborted: in 5 of 17 runs with two aggregators, and in 6 of 6 when slices returned to the lossy one after its exclusion.

| Cause | Fix |
|---|---|
| The site called a path lossy only after it had replaced the connection. That takes 5 s or more, and twice as long each time | Pings that keep arriving during the stall show the same, because TCP stops them once the site's acknowledgements are lost |
| A new connection counted as working until its first retransmission timeout, which a rate limit delays. That also erased the evidence of the reconnection | A stall lasts until a full segment is acknowledged, or the connection has no payload left to send |
| After one exclusion, the leader took any further loss for one on another path (N103), also at the same aggregator | It stores which aggregators were excluded |
| While the site sent to the other aggregators, the stalled path's rate of zero predicted an overrun. Behind a gateway nothing prevented that, because the leader finds a stall only once the site has nothing else to send | A path that has been silent for half of the site timeout predicts nothing |

The second cause comes from one trace and from reading. The first two were changed together, and not tested singly.

**Failed attempt.** The third fix alone was tried earlier and undone: the site was still dropped, for the other causes.

**Tests.** In tests/test_lost_packets.py: `test_slices_leave_an_aggregator_that_loses_the_large_packets_of_a_rate_limited_last_site`, with and without a gateway, and
`test_rate_limited_last_site_survives_the_return_of_slices_to_a_lossy_aggregator`. In core: `exclude_for_one_site_only_the_first_aggregator_that_loses_its_payloads` and
`predict_no_overrun_from_a_stalled_path_while_the_site_sends_to_another_aggregator`.

**Cost.** It needs the new client. A site whose own path to one aggregator loses large packets excludes it each time that slices return there.
A site so slow that most aggregators get no byte from it for half of the site timeout is dropped at its allowance, and not earlier.
