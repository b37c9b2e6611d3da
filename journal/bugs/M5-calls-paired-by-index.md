# M5: two threads or loops on one group were mixed

**Found by.** An independent test of the Python package, by a model.

**Symptom.** Concurrent collective fetches, or two loops, returned a mix of two rounds or models.

**Cause.** Exchanges paired by their index alone.

**Fix.** A call reserves the group, and calls that overlap are refused. Its first exchange compares the cluster and the site besides the
arguments. Each loop exchanges under its own random ID, so loops can share a group.

**Not done.** A lock would let two ranks take two calls with equal arguments in opposite orders.

**Test.** `test_calls_and_loops_on_one_group_are_not_mixed` in python/tests/test_ranks.py.

**Cost.** Each thread needs its own group.
