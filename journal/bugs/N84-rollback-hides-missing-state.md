# N84: a rollback hid that optimizer state was missing

**Found by** an independent test of operator tools, by a model.

**Symptom.** After a rollback to the weights round of a published archive, Adam continued from zero.

**Cause.** The rollback did not copy `is_state_missing`.

**Fix.** From feature version 5 it does, and only an import of state clears it.

**Test.** `test_rollback_to_the_weights_alone_continues_no_optimizer` in tests/test_archive_state.py.

**Cost.** None.
