# N109: an interrupted rank restored its shards alone

**Found by** an independent test of [K24](K24-shard-names.md)'s fix, by a model. No release has it.

**Symptom.** After Ctrl-C on one rank near the end of a collective `fetch_into`, that rank had the old values, and the others returned the new round.

**Cause.** Each exception restored the target, also after the ranks had agreed on success.

**Fix.** Once a rank has voted for success, an interrupt waits for the common outcome. If that is success, the rank keeps the round.

**Test.** `test_ranks_hold_one_round_after_a_late_interrupt` in python/tests/test_ranks.py.

**Cost.** Such an interrupt waits for the slowest rank's download.
