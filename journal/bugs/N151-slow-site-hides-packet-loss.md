# N151: a slow site hid an aggregator's loss of large packets

**Found by** a model, from a suspicion in an independent test.

**Symptom.** One aggregator lost all packets above 4,000 bytes, on a network with jumbo frames, while one of four sites had `--max-rate 150kB/s`. Another site got
`dropped_unreachable`. With two such sites, the exclusion was delayed until the slow site had finished.

**Cause.** A rate limit writes 20 ms of payload at a time, here 2 KiB. Those packets arrived, so the leader saw an aggregator that another site reaches.
At an MTU of 1,500, the same holds below 102 kB/s.

**Fix.** A chunk fills at least one segment, so the slow site's payloads are lost too.

**Open.** A site that cannot send four such chunks in a second keeps its small ones: below 8 kB/s at an MTU of 1,500, and below 66 kB/s at 9,000.
Its turns at many aggregators would otherwise be further apart than the site timeout.

**Test.** tests/test_lost_packets.py, `test_slow_site_does_not_hide_an_aggregator_that_loses_large_packets`. The expected failure is in tests/known_issues/test_lost_packets.py.

**Cost.** It needs the new client. Such a site sends in bursts of up to 250 ms instead of 20 ms.
