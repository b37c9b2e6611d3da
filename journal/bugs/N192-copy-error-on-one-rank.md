# N192: only one rank raised the error about a temporary copy

**Found by.** An independent test of the clients, by a model.

**Symptom.** A collective `fetch_into` got FSDP2's full state dict with `cpu_offload=True`, which is a copy on rank 0 and empty elsewhere. Rank 0
raised. The other ranks returned the round, although their module was unchanged.

**Cause.** The check needs the call to have released its target, so it ran after the last exchange.

**Open. Failed attempt.** The ranks shared the check's result in one more exchange. That fixed this case, and undid a part of K32's fix: a rank that
was paused or interrupted after the download made the others raise, although they had the round. `test_ranks_hold_one_round_after_a_late_interrupt`
and `test_rank_that_resumes_after_the_end_of_a_call_learns_its_success` failed. That takes an ordinary fault, and this bug a wrong argument that one
rank reports, so the change was undone.

**Test.** The expected failure `test_every_rank_raises_if_one_has_loaded_a_temporary_copy` in python/tests/test_ranks.py.
