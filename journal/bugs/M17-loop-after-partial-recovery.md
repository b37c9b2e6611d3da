# M17: the site loop exited after `recover --skip-silent`

**Found by.** An independent test of the Python package, by a model.

**Symptom.** The loop raised `expired`.

**Cause.** It expected a record for every round number that it had seen.

**Fix.** The loop crosses a gap in the numbers with the list of rounds. It discards an update whose round or base is lost, and downloads
again if its base is.

**Test.** `test_loop_continues_after_a_recovery_that_loses_its_round` in python/tests/test_site_loop_state.py.

**Cost.** None.
