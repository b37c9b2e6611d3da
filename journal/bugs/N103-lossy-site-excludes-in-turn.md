# N103: one site whose own path lost large packets excluded healthy aggregators in turn

**Found by** an independent test of the fixes for N44 and N61, by a model. No release has it.

**Symptom.** With fewer slices than aggregators, the site caused 5 to 9 exclusions, and held the round for 78 to 95 s instead of 11.

**Cause.** Its small probes of the idle aggregators succeeded, so its reports counted. It blocked the other sites' payloads, so one site sufficed for an exclusion.

**Fix.** A site whose payloads are lost on a second path, at the same time or after an exclusion, no longer suffices alone.

**Test.** tests/test_lost_packets.py, `test_site_whose_own_path_loses_large_packets_excludes_at_most_one`.

**Cost.** An only slice still moves once for such a site. A last site is dropped if two aggregators lose its large packets. A quarter of the sites, and at least two,
can still exclude aggregators in turn, as they must if several aggregators lose large packets.

**Open.** The last site's reports are the same whether its own path or two aggregators lose its packets.
`test_slices_leave_two_aggregators_that_lose_the_large_packets_of_the_last_site` in tests/known_issues/test_lost_packets.py is the expected failure.
