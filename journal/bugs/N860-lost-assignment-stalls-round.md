# N860: an aggregator that gets no assignment stalls the round

**Found by** a model, in an independent test of partitions.

**Symptom.** One aggregator received no packets above 8,950 bytes, and went on reporting. Its step order never arrived. The round passed its deadline and its overtime, with `healthy`.

**Cause.** Only a failure of a site or of a copy excluded an aggregator, and that phase has neither.

**Fix.** During a round, an aggregator that has asked for the same assignment for 15 s, and whose reports confirm that it has not applied it, is excluded. The script's round commits 17 s after its cutoff.

**Cost.** None. A large assignment that arrives slowly causes no repeated poll.

**Tests.** `test_slices_leave_an_aggregator_that_reports_but_receives_no_large_assignment`, and `move_the_slices_of_an_aggregator_that_reports_but_keeps_asking_for_one_assignment`.
