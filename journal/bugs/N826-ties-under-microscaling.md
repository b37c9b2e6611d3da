# N826: Microscaling broke a transposed tie

**Found by** an independent test of models, by a model.

**Symptom.** With LoRA on tied embeddings and `mxfp8`, the first result had 93 different values under the two names of one matrix. No site could load it.

**Cause.** A block follows each name's row-major order, so the two names had other scales.

**Fix.** The loop rounds the shared values by each name's blocks in turn, until none changes them. The client's own rounding then changes nothing. This covers any overlap, such as slices.
The residual of those tensors is the difference from these values, so error feedback stays exact.

**Rejected.** One rounding is not enough: a value that one block represents can be subnormal in the other. A refusal would exclude a documented use.

**Cost.** Such tensors have the error of the coarser block, and two temporary copies. Shards that overlap are refused before the offer. `Client.submit` gets separate deltas, and cannot see a tie.

**Tests.** python/tests/test_site_loop_ties.py, and the kind `transposed` in python/tests/test_site_loop_engines.py.
