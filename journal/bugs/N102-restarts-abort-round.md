# N102: two restarts of an aggregator aborted a round that fitted

**Found by** an independent test of the fix of N70, by a model.

**Symptom.** On small disks, a round that 0.4.0 committed aborted at its deadline for lack of space.

**Cause.** The second restart excluded the aggregator, which then worked. Its slices fitted nowhere else, and that counted as a wait for space.

**Fix.** The time of such an exclusion does not count toward the abort.

**Test.** `test_two_restarts_abort_no_round_that_fits`.

**That left a wait without a bound** for an aggregator that never stops restarting. The round now aborts at such an owner's first restart after the overtime, if its slices
have fitted nowhere else. The overtime is counted from the deadline as it was then, because the outages extend it. Aborting at the end of the overtime itself would also hit
an aggregator that has recovered, and the overtime is zero when the cutoff equals the deadline.

**Test.** `test_round_aborts_while_an_aggregator_keeps_restarting_beside_a_full_disk`, whose two cases fail with 0.6.0.

**Not covered.** A new leader counts the restarts and the overtime anew.
