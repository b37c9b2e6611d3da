# K32: a paused rank failed after the others had succeeded

**Found by.** A review of the documents, by a model.

**Symptom.** A rank that resumed after the end of a collective call raised `UnavailableError`.

**Cause.** Its own pause counted as its peer's silence, and a failed ping ended the link before the outcome was read.

**Fix.** Silence counts only while the process runs, and only the reader ends a link. A rank that has passed the last gather succeeds,
whichever rank is lost afterward.

**Not done.** Rank 0 can be paused between its receipt of the last gather and its reply. The others must then either wait without a limit or
raise, so no timeout gives agreement. The call has still completed, and repeating it is safe.

**Test.** `test_rank_that_resumes_after_the_end_of_a_call_learns_its_success` in python/tests/test_ranks.py.

**Cost.** None.
