# N75: An update with over 16 copies of tied matrices was refused

**Found by.** An independent test, by a model, which left it as a lead.

**Symptom.** `submit` gave `layout_mismatch`.

**Cause.** A limit bounded the search, which compared each unexpected matrix with all others.

**Fix.** The search uses an index by dtype, shape and the hash of the first 4 KiB, and has no limit.

**Test.** `test_update_may_have_many_copies_of_tied_matrices` in tests/test_update_files.py, which fails with 0.4.0.

**Cost.** None.
