# K35: a slow site that connected late got `dropped_overtime`

**Found by** repeated runs of the test suite, by a model.

**Symptom.** `test_sites_that_share_a_slow_uplink_are_dropped_as_slow` failed in 3 of 11 runs: a slow site got `dropped_overtime` instead of
`dropped_slow`.

**Cause.** The wait for a site's first connection is added to the median, so that it does not make the site slow. The rule then multiplied that sum by
4. In the one failure of 16 logged runs, a handshake of 3.8 s behind the full link raised the threshold to 17.6 s, for bytes that the median site sent
in about 0.15 s. The rule also needed most aggregators to await the site at that instant.

**Fix.** Reports carry that wait, and it counts once. The evidence that a delay is the site's own is the one that the leader keeps for the round, as
for the other drops.

**Test.** `count_the_wait_for_a_first_connection_once` in crates/core/src/leader/tests/deadline.rs. The process test is unchanged.

**Cost.** One more field in a report, with a default. A site that connects only in the last seconds still gets `dropped_overtime`, since its rate is
unknown.
