# K32: a paused rank failed after the others had succeeded

**Found by.** A review of the documents, by a model.

**Symptom.** A rank that resumed after the end of a collective call raised `UnavailableError`.

**Cause.** Its own pause counted as its peer's silence, and a failed ping ended the link before the outcome was read.

**Fix.** Silence counts only while the process runs, and only the reader ends a link. A rank that has passed the last gather succeeds,
whichever rank is lost afterward.

**Test.** `test_rank_that_resumes_after_the_end_of_a_call_learns_its_success` in python/tests/test_ranks.py.

**Cost.** None.

## A pause of rank 0, in 0.5.0

**Symptom.** Rank 0 resumed, read the last gather that a rank had sent before its timeout, and succeeded alone.

**Fix.** If rank 0 has been silent for half of the timeout, it repeats the last gather, in which a rank that has timed out takes no part.
Always repeating it would fail a call for a paused rank whose work is done.

**Impossible.** Rank 0 can still stop between that check and the writes of its replies. The others must then either wait without a limit or
raise, as in any atomic commit, so no timeout gives agreement. The call has completed, and repeating it is safe.

**Test.** `test_ranks_agree_on_the_outcome_after_a_pause_of_rank_0` in python/tests/test_ranks.py, which fails with 0.4.0.

**Cost.** One round trip after a pause.
