# N148: A merge left no slices, and every leader panicked

**Found by** an independent test of the core, by a model. It is a state of the kind that K6 feared. The lost log had drained two aggregators and changed the slice
count, and the restored log drained the other two. After `recover` and two `node add`, each coordinator exited when it became the leader, also after restarts.

**Cause.** With every aggregator draining, the new slices had no owner, so the state had none. The estimate of the rounds until the disks are full then divided by zero.

**Fix.** From feature version 5 on, the slices go to draining aggregators if there are no others, and move once one is added. The estimate accepts an older state without
slices, which the next opening fills.

**Test.** `test_merge_that_drains_every_aggregator_keeps_the_slices` in `tests/test_merges.py`.

**Cost.** None.
