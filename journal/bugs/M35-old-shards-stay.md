# M35: a repeated `fetch DIR` kept old shards

**Found by** an independent test of the client's files, by a model.

**Symptom.** A `fetch DIR` that was killed after it had replaced the index, and then repeated, left the old round's shard.

**Cause.** The repetition found the output current, and skipped the deletion.

**Fix.** An output is kept only if it is what a fetch would leave: the same names, dtypes, shapes and metadata, and no shard that its index does not
list. Otherwise it is written again from its own bytes.

**Test.** tests/test_checkpoint_directories.py, `test_repeated_fetch_deletes_the_shards_that_an_interrupted_one_left`.

**Cost.** That repetition copies the model locally.
