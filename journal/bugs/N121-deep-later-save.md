# N121: `submit DIR` missed a later save below three directories

**Found by** a review of [N94](N94-later-adapter-below.md)'s fix, by a model.

**Symptom.** The untrained model was sent beside `outputs/DATE/TIME/checkpoints/step-10/model.safetensors`.

**Cause.** The search ended at a fixed depth, so that a data set could not delay the offer.

**First fix.** It ended after 20,000 entries below the third level instead, and a save beyond those was still missed.

**Fix.** A search that reaches its limit, now 100,000 entries at any depth, [refuses the directory](../later-saves.md). No limit at all was rejected: a link to a shared
file system would make the site late.

**Test.** `test_data_set_is_searched_up_to_the_entry_limit_and_then_refused` in tests/test_checkpoint_directories.py, which fails with 0.6.0.

**Cost.** A directory with a larger data set needs the checkpoint's file name.
