# D17: `fetch` reported a quarantined last copy as lost for good

**Found by** a review of the documented limits, by a model.

**Symptom.** `fetch` exited 3 with `data_lost`, and a later one succeeded.

**Cause.** The leader listed no holder for a slice whose only file was quarantined.

**Fix.** It lists that aggregator, whose refusal names the damaged file. The reader retries, and then exits 5 with `unavailable`. Clients of earlier releases do the same.

**Cost.** For a file that stays damaged, the error comes after the reader's timeout, and is retryable. `status` names the remedy.

**Tests.** `test_fetch_of_a_quarantined_last_copy_is_retryable`.
