# K12: a live site behind a slow uplink was dropped as unreachable

**Found by** a model, in one run with a site at 76 kbit/s.

**Symptom.** The site got `dropped_unreachable`. Seven runs at 76 and 40 kbit/s did not repeat it. A standing queue does: with a site timeout of 10 s, 0.4.0 dropped the site behind
queues of 4, 5 and 7 s, and kept it behind 3 s (one run each). The first run kept no log, so its cause may have been another.

**Cause.** A site reported a target after 4 s without an answer, unless an established upload connection showed a longer round trip. Before the first one opens, there is none.

**Fix.** The round trip of the last TCP handshake counts too, which includes those with the coordinators ([K11](K11-handshakes-behind-a-queue.md)).

**Test.** tests/test_link_queues.py, `test_site_whose_dials_take_longer_than_the_site_timeout_is_kept`.

**Cost.** Such a site reports an aggregator that is really unreachable only after six round trips.

**Not a bug.** K12 also listed the other side of [K9](K9-last-site-behind-slow-aggregator-links.md): a lone site that is slow on one path gets the overtime. No observation tells that
from a slow link of the aggregator, and [timers.md](../../docs/timers.md#the-deadline) promises no earlier drop.
