# N66: a delayed attempt of `recover` ended a later suspension

**Found by** a review of the fix of L1, by a model.

**Symptom.** The network delayed one attempt of `recover --skip-silent`, and its retry succeeded. When a skipped aggregator returned and suspended the
cluster, the first attempt arrived and merged the logs without another aggregator that was still down. `--discard-unrecoverable` could delete rounds so.

**Cause.** A recovery does not pass through the leader's check for overtaken attempts. A request also took the result of a running recovery with other options.

**Fix.** An attempt that may have been sent before the suspension, or before the last recovery ended, is answered with `Pending`. Only a command that
still waits repeats it. So is one that has waited for a recovery with other options.

**Test.** `test_delayed_recovery_does_not_end_a_later_suspension`.

**Cost.** At most one more round trip.

**A weak test.** Without the fix it passed in a third of the runs: the delayed attempts merged the logs, and the cluster was suspended again with the same silent
aggregator. It now also counts the recoveries in the audit, and failed in 12 of 12 runs without the fix.
