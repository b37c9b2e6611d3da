# N481: A return to an earlier rank count lost the residual

**Found by** an independent fuzzer of the site loop, by a model. No release had it.

**Symptom.** Two ranks were killed between a commit and the deletion of their update. One rank then committed a later round. When the two returned, their next delta lacked
that round's [residual](../error-feedback.md), without a warning.

**Cause.** They resumed the old update, got its receipt, and deleted the residuals of all other rank counts as superseded.

**Fix.** A commit deletes only the residuals of earlier rounds. It also deletes the pending updates of other rank counts, which stayed on the disk forever.

**Test.** `test_resumed_update_of_an_earlier_rank_count_keeps_a_later_residual` in python/tests/test_error_feedback.py.
