# N924: The first interrupted save over a download was submitted

**Found by** an independent test of the fixes of N813, N828, N829 and D14, by a model.

**Symptom.** The index of a `git clone` precedes its shards. After a killed `save_pretrained` there, `submit` committed the shards of two saves.

**Cause.** All shards were newer than the index, which passed.

**Fix.** In that case they are compared with `config.json`, which a save writes first.

**Cost.** A copy that puts the index first and `config.json` between two shards is refused too.

**Test.** `test_shards_of_two_saves_are_refused` in tests/test_checkpoint_directories.py.
