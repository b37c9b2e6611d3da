# N13: `fetch` kept a flat vector after a new layout

**Found by** an independent test of clients, by a model.

**Symptom.** After a publish gave a flat model named tensors, `fetch` reported the new round and kept the file with only `vector`.

**Cause.** A tensor named `vector` counted as current in any format.

**Fix.** An output is kept only if it is what a fetch would leave: the same names, dtypes, shapes and metadata, and no shard that its index does not
list. Otherwise it is written again from its own bytes.

**Test.** tests/test_checkpoint_directories.py, `test_output_with_the_same_bytes_and_another_header_is_replaced`.

**Cost.** A directory that a library saved with other metadata is rewritten once.
