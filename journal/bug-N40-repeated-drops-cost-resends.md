# N40: a site's third drop costs resends again

**Found by** the test suite, after the fixes of H3 and H4.

**Symptom.** Without a spool, the third consecutive drop of one site made the other sites resend 8 to 25 MB. In 0.3.0 it cost nothing.

**Cause.** Barrier groups prevented that by making all later sites wait. They also [blocked rounds](bug-H3-barrier-groups-fill-disks.md) and
[serialized uploads](bug-H4-barrier-groups-serialize-uploads.md), which is worse, so they were removed.

**Open.** Results stay exact. A fix must hold later sites back without delaying a round in which the site has recovered.

**Failed attempts.** The test was first replaced by a bound on the resends. An independent review found that weaker, so its assertion is restored.

**Test.** `test_site_that_keeps_failing_stops_costing_resends` in tests/test_stragglers.py, an expected failure.
