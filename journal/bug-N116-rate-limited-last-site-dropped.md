# N116: a rate-limited last site is dropped when one aggregator loses its large packets

**Found by** an independent test of the fixes, by a model. It is open: a gap in the fix for N61. 0.4.0 drops the site too (2 of 2 runs).

**Symptom.** One of two aggregators lost packets above 4,000 bytes while only one site uploaded, with `--max-rate 1000kB/s`. In 5 of 17 runs no aggregator was
excluded, the site was `dropped_unreachable`, and the round aborted. With a link shaped by `tc` instead, 0 of 12 runs dropped it.

**Cause, from one trace and from reading; unproven.** The site reconnects, and a pong is acknowledged before any payload. That clears `has_reconnected`
(crates/client/src/submit/connection.rs), so the site reports the aggregator as unreachable but not as stalled. The leader then leaves the stall that it saw
itself out of `lossy_aggregators` (crates/core/src/leader/leases/reachability.rs).

**Failed attempt.** The drop was first read as a regression of the fix for N103: a second loss at the same aggregator counted as a loss on another path.
Storing the excluded aggregator's index was tried and undone, because that was not the cause. No fix of the cause above was tried.

**Test.** tests/known_issues/test_lost_packets.py, an expected failure marked as a race. It has four aggregators, and kills one so that slices return to the
lossy one after its exclusion. All 6 runs dropped the site, in 87 to 115 s: 2 with the stored index and 4 without. Two gave `dropped_unreachable`. Four gave
`dropped_slow`, which may be a second mechanism and was not investigated. A test of the two-aggregator case passed 8 of 8 runs, and was not kept.
