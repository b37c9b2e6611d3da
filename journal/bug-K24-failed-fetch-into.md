# K24: a failed `fetch_into` leaves a mix of rounds

**Found by.** A review of the documents, by a model.

**Symptom.** After Ctrl-C or the deletion of its round, the call raises, and its target has old and new values.

**Cause.** The call writes in place.

**Fix.** None is possible within its memory bound. Restoring the old values, or verifying before the first write, takes a second copy, and
the old values may exist nowhere else. The exception says what the target holds. The site loop and the Flower connector download into new
buffers, and `fetch_state_dict` does so for other callers.

**Test.** The note on the exception is tested in python/tests/test_calls.py and test_ranks.py.

**Cost.** None.
