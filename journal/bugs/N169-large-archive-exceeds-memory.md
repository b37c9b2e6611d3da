# N169: `submit DIR` exceeded its memory bound beside an archive of a million members

**Found by** an independent test of [N127](N127-later-saves-under-any-name.md)'s fix, by a model.

**Symptom.** Beside a later `.npz` data set of 1.3 million members, `submit` took 297 MB.

**Cause.** The search for later saves loaded the archive's whole directory.

**Fix.** The member count is read first, and an archive with over 250,000 is not searched.

**Test.** `test_archive_of_very_many_members_is_not_searched` in tests/test_checkpoint_directories.py.

**Cost.** A later save of that many tensors counts only under a library's file name.

**Superseded** in 0.7.0 by [a rule that reads no content](../later-saves.md), which has its own tests.
