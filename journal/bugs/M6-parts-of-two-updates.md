# M6: a restart combined parts of two saved updates

**Found by.** An independent test of the Python package, by a model.

**Symptom.** A rank that returned to an earlier machine put its part of a committed update into a second result.

**Cause.** Ranks matched their files by serial, which a restart reuses.

**Fix.** The header has the loop's random ID, and ranks restore an update only if their headers are equal. Files of 0.3.0 have no ID, so
only their other fields are compared.

**Test.** `test_parts_of_two_saved_updates_are_not_combined` in python/tests/test_ranks.py.

**Cost.** None.
