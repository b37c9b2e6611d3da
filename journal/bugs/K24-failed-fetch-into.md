# K24: a failed `fetch_into` leaves a mix of rounds

**Found by.** A review of the documents, by a model.

**Symptom.** After Ctrl-C or the deletion of its round, the call raises, and its target has old and new values.

**Cause.** The call writes in place.

**Fix.** The call saves each range that it changes in an unlinked file, and a failure writes them back, newest first. Each rank does so for its
own parts. A device keeps its old values until the round is verified. Release 0.4.0 only added a note to the exception, because a second copy
in memory does not fit.

**Test.** `test_interrupted_fetch_into_restores_its_target` in python/tests/test_calls.py, and
`test_rank_that_cannot_save_its_old_values_fails_all_and_keeps_them` in test_ranks.py. Both fail with 0.4.0.

**Cost.** `TMPDIR` needs room for the target's tensors in host memory, and Ctrl-C waits for the restoration. `restore_on_error=False` avoids both.
A fetch of 268 MB took 0.51 to 0.61 s instead of 0.25 to 0.34 s, in four alternating runs over loopback with the file on ext4, on 4 busy cores.
