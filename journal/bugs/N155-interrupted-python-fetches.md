# N155: Ctrl-C near the end of `fetch_into` gave no note, and a repeated `fetch` was refused

**Found by** an independent test of the clients, by a model, with interrupts at random times.

**Symptom.** `KeyboardInterrupt` had no note although the target held the new round. A `fetch` right after an interrupted one raised `another fetch is writing it`.

**Cause.** The backup was closed outside the handlers that add the note. The blocking writes of a cancelled fetch outlast the call, and hold the staging lock.

**Fix.** One handler around the whole call adds the note once the round is written. The fetches of one process to one path take turns. Waiting in the cancelled call
instead would delay Ctrl-C by a sync of the whole output.

**Test.** `test_fetch_into_that_is_interrupted_at_its_end_says_that_it_wrote_the_round` and `test_fetch_waits_for_the_end_of_an_interrupted_one_to_its_output` in
python/tests/test_calls.py.

**Cost.** A second thread's fetch to the same path waits instead of failing.

## Two more remains of an interrupted fetch

| Symptom | Fix | Test |
|---|---|---|
| The output was replaced after the call had ended, when its sync returned | A cancellation during the sync leaves the output staged. One during the rename itself still gives the whole round | `keep_the_old_output_after_a_cancellation_during_the_sync` in crates/client/src/files/tests.rs |
| A process that was forked during the fetch kept its lock | The lock is released explicitly. After a kill of the parent, it lasts until the fork exits | `test_fork_during_a_fetch_does_not_keep_its_lock` |
