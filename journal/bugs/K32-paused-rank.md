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

## The last replies (open: impossible)

Take a rank that has sent its last message and then hears nothing. In one run, rank 0 stopped before it had written its share into that rank's tensors,
so the rank must raise within its timeout. In another, rank 0 has succeeded, and its replies are delayed. The rank sees the same in both. A further
acknowledgement only moves this to the new last message. The group's store is no arbiter either: without `torchrun`'s agent, it runs in rank 0.

A link that fails after the rank's last message has the same effect as the pause, and the test uses that: a proxy withholds rank 0's replies.
`agree_on_the_outcome_without_the_last_replies_of_rank_0` in crates/client/tests/ranks.rs is the expected failure. A `fetch_into` that raises
restores its target, a `submit` is in the round once, and the site loop agrees before it goes on.
