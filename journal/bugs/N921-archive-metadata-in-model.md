# N921: A publish of an archive by 0.6.0 made later publishes round to BF16

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** `shardfold.result_dtype` became metadata of the model, and so of each fetched file. A publish of such a file added a round that served BF16. Without `--new-layout`,
0.6.0 restored the optimizer state without the rounding and the learning-rate step count.

**Cause.** Only the client kept an archive's entries out of a model, and 0.6.0 does not know them.

**Fix.** The leader refuses a new model with such an entry. A model that has one passes it to no output or archive, and loses it with its next change. A coordinator refuses the import of optimizer state by a client before 0.7.0.

**Cost.** 0.6.0 publishes an archive only with `--no-optimizer-state`. A fetch for a model with such an entry rewrites an output that is already current.

**Test.** `test_earlier_release_restores_no_part_of_an_archive_that_it_cannot_read` and `test_outputs_of_a_model_that_took_the_entries_of_an_archive_are_no_archives` in tests/test_archive_sidecars.py.
