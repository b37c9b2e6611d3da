# K10: a healthy site was dropped as silent

**Found by** a model, in 1 of 27 runs on separate machines with a site timeout of 7.5 s, and by an independent fault run.

**Symptom.** A live site got `dropped_silent`.

**Cause.** Not known. The [causes that the code suggested](../deadlines.md#silence-that-the-cluster-causes) are fixed, as are [H19](H19-lost-stripe.md) and
[N33](N33-large-packets-lost-beyond-gateway.md), which have this symptom.

**Attempts.** All ran on loopback at 20 to 240 ms, with a site timeout of 7.5 s and a killed leader, on two to four cores that other tests shared. Every site was accepted.

| Build | Rounds |
|---|---|
| Between 0.3.0 and 0.4.0 | Three of 200 x 8 MB with 0.1% loss and a lost aggregator |
| Before 0.5.0 | Two of 200 x 4 MB with 0.5% loss |
| Before 0.5.0 | Two of 200 x 4 MB with 1% loss and a lost aggregator |

On 0.5.0, one of four sites then got a fault during its upload, with the same site timeout. None was dropped as silent.

| Fault of that site | Runs | Result |
|---|---|---|
| 5 to 40% of its packets lost in both directions | 9 | Not dropped within 60 s |
| A sudden queue of 2 to 7 s on its uplink | 7 | Not dropped within 60 s |
| Every packet lost for 3.6 to 7.2 s | 11 | One `dropped_unreachable`, after an outage of 7 s. Only an outage of under half the timeout is certain to be tolerated |

A sudden queue of 10 s does get a live site dropped as silent, which is the rest of [N171](N171-live-site-silent-behind-a-queue.md). Nothing shows that the first runs had one.

**Test.** The outage of 7 s is the expected failure `test_site_outlasts_an_outage_that_is_shorter_than_the_site_timeout`, which failed in 1 of 8 runs. The likely cause is TCP's backoff,
plus the wait before a connection is replaced. No fix was tried. The drop as silent has no test, because no run has repeated it. A run that passes does not show that the bug is gone.
