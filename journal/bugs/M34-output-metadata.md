# M34: `fetch` kept other metadata

**Found by** an independent test of the client's files, by a model.

**Symptom.** `fetch` kept an output that had the round's bytes and other `__metadata__`.

**Cause.** Only the names and the bytes were compared.

**Fix.** An output is kept only if it is what a fetch would leave: the same names, dtypes, shapes and metadata, and no shard that its index does not
list. Otherwise it is written again from its own bytes.

**Test.** tests/test_checkpoint_directories.py, `test_output_with_the_same_bytes_and_another_header_is_replaced`.

**Cost.** A directory that a library saved with other metadata is rewritten once.
