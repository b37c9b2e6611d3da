# K24: A load across two fetches mixed rounds

**Found.** A documented limit, which an independent test of the client, by a model, reproduced. A process read an index and its
first shard, two fetches ended, and it read the second shard of a later round.

**Cause.** The shard count alternated between two values, so each name returned after two fetches.

**Fix.** Shards that replace an index have 10,000 plus the round's number, modulo 40,000, as their count. The libraries' pattern
still matches, so their saves delete them. A counter in the index was rejected, because a library's save resets it. A directory
without an index gets the real count.

**Test.** `test_no_two_fetched_rounds_share_a_shard_name` in `tests/test_output_files.py`, which fails with 0.3.0.

**Cost.** The names no longer show the number of shards. A loader must use the index.
