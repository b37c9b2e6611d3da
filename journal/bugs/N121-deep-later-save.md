# N121: `submit DIR` missed a later save below three directories

**Found by** a review of [N94](N94-later-adapter-below.md)'s fix, by a model.

**Symptom.** The untrained model was sent beside `outputs/DATE/TIME/checkpoints/step-10/model.safetensors`.

**Cause.** The search ended at a fixed depth, so that a data set could not delay the offer.

**Fix.** It is breadth first and has no depth limit. Below the third level it ends after 20,000 entries. Each directory is visited once,
so a cycle of links ends.

A search without any limit was rejected: a link to a shared file system would make the site late. `submit` then sends the checkpoint that docs/files.md defines.

**Test.** `test_later_save_is_refused` and `test_search_for_later_saves_ends_in_a_deep_data_set` in tests/test_checkpoint_directories.py.

**Cost.** Up to 20,000 more entries are listed. A later copy of the model that is deeper, as in an experiment tracker's directory, now needs the file's name.

**Open.** A save beyond that limit is not noticed. The expected failure is in tests/known_issues/test_later_saves.py.
