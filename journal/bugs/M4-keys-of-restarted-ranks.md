# M4: restarted ranks read their predecessors' exchanges

**Found by.** An independent test of the Python package, by a model.

**Symptom.** After a `torchrun` restart, an update was lost and got another round's receipt.

**Cause.** The store outlives the ranks, and exchanges were numbered from 0 in each process.

**Fix.** Keys start with a random ID of rank 0. Each other rank learns it under a random key of its own, to which no earlier process can
have replied.

**Not done.** `TORCHELASTIC_RESTART_COUNT` as the prefix would cover only one launcher.

**Test.** `test_restarted_ranks_ignore_the_keys_of_their_predecessors` in python/tests/test_ranks.py.

**Cost.** All ranks of a site need the same release.
