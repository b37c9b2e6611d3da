# K22: Adam's bias correction restarted after an archive

**Found by.** A review of the documents, by a model.

**Symptom.** `ShardfoldFedAdam` did not continue bit for bit from a published archive.

**Cause.** It counted steps in the cluster's records, which an archive lacks.

**Fix.** The state file's metadata has the count, and from feature version 4 the round that imports it records it.

**Test.** `test_archive_keeps_the_number_of_adam_steps` in tests/test_archive_state.py.

**Cost.** An `archive` process reads the record of each earlier Adam round once.
