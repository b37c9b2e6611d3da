# N192: only one rank raised the error about a temporary copy

**Found by.** An independent test of the clients, by a model.

**Symptom.** A collective `fetch_into` got FSDP2's full state dict with `cpu_offload=True`, which is a copy on rank 0 and empty elsewhere. Rank 0
raised. The other ranks returned the round, although their module was unchanged.

**Cause.** The check needs the call to have released its target, so it ran after the last exchange.

**Failed attempt.** The ranks shared the check's result in one more exchange. That fixed this case, and undid a part of K32's fix: a rank that
was paused or interrupted after the download made the others raise, although they had the round.

**Fix.** The call replaces its target by new views, which releases a temporary argument. Before the download, the ranks exchange whether the use count of any storage
shows no other owner. Only then do they share the exact check's result at the end.

**Rejected.** Raising from the use count alone would save that download. It would also refuse a copy that the call does not write, or a storage that the caller holds without a tensor.

**Test.** `test_every_rank_raises_if_one_has_loaded_a_temporary_copy` and `test_tensors_with_an_owner_need_no_exchange_after_the_download` in python/tests/test_ranks.py.

**Cost and limits.** One more exchange before the download. A temporary DTensor or other subclass on only some ranks still raises only on those.
