# M30: `submit` mixed a saved file with an old shard

**Found by** an independent test of the client's files, by a model.

**Symptom.** An index that lists `model.safetensors` and another file mixed trained tensors with an old shard.

**Cause.** A single file that the index lists counted as a shard, whatever it held.

**Fix.** It is a shard only if it has no tensor that the index assigns elsewhere. Otherwise the directory has two checkpoints, and is refused.

**Test.** tests/test_checkpoint_directories.py, `test_whole_save_over_a_listed_shard_is_refused`.

**Cost.** One more header is read.
