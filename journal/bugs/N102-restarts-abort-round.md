# N102: two restarts of an aggregator aborted a round that fitted

**Found by** an independent test of the fix of N70, by a model.

**Symptom.** On small disks, a round that 0.4.0 committed aborted at its deadline for lack of space.

**Cause.** The second restart excluded the aggregator, which then worked. Its slices fitted nowhere else, and that counted as a wait for space.

**Fix.** The time of such an exclusion does not count toward the abort.

**Test.** `test_two_restarts_abort_no_round_that_fits`.

**Cost.** As in 0.4.0, a round waits for an aggregator that never stops restarting if its slices fit nowhere else. `status` names it.

**Open.** That wait has no bound. `test_round_ends_while_an_aggregator_keeps_restarting_beside_a_full_disk` in tests/known_issues/test_disk_space.py is the expected failure.
