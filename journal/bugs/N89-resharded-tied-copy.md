# N89: The site loop failed on a tied copy with other placements

**Found by.** An independent test of the client, by a model.

**Symptom.** With a replicated embedding and a sharded head, the loop raised. With shards of equal size, it loaded the wrong rows into the
head.

**Cause.** It kept one buffer for each stored tensor, and copied that shard into every tied name.

**Fix.** The ranks compare the positions of their tied shards. A copy with other shards gets buffers of its own, and is downloaded and
submitted as in the plain calls.

**Test.** `test_loop_trains_tied_copies_with_other_placements` in python/tests/test_ranks.py, which fails with 0.4.0.

**Cost.** Such a copy takes host memory like any tensor. If it differs from the stored one, the upload raises instead of `submit`.
