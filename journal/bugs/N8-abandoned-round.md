# N8: the site loop added the delta of an abandoned round

**Found by.** An independent test of the Python package, by a model.

**Symptom.** After `round open --base` of an earlier round, the next commit was -499,996 instead of 4.

**Cause.** Committed deltas were selected by round number, not ancestry.

**Fix.** That of M1.

**Test.** `test_rolled_back_delta_is_neither_applied_nor_continued` in python/tests/test_site_loop_start.py.

**Cost.** None.
