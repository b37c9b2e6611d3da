# N828: `submit DIR` committed the shards of two saves

**Found by** an independent test of the client, by a model.

**Symptom.** `save_pretrained` was killed between two shards. `submit` exited 0, with 19 tensors of the earlier save and 11 of the later one.

**Cause.** The checkpoint's time was that of its newest file, so its own shards were never compared.

**Fix.** `submit` and `model publish` refuse a directory in which only some shards are newer than their index. A shard that the Hub's client downloaded is not newer.

**Cost.** A copy that keeps neither the times nor the order is refused too. The message names the index, which can be sent instead. Refusing only a leading run of newer shards
would pass most such copies, and also a writer that works in parallel.

**Limit.** The rank files of `torch.distributed.checkpoint` have no index, and nothing in them identifies a save.

**Test.** `test_shards_of_two_saves_are_refused` in tests/test_checkpoint_directories.py.
