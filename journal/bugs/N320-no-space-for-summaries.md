# N320: a small disk kept no summaries, although it was mostly empty

**Found by** the timeline of `production-rate` with 48 GB of disk, by a model.

**Symptom.** Each dropout repeated all passes in flight, and the period took 29 minutes instead of 20. Results were right.

**Cause.** The log got only the space that no later checkpoint, replica or failover had reserved. With 15 checkpoints, that was none.

**Fix.** Summaries take reserved space while it is free. [summary-space.md](../summary-space.md) has the rule and the measurements.

**Test.** `keep_summaries_in_the_space_that_later_checkpoints_have_reserved` in `crates/simulator/tests/scheduler.rs`.

**Cost.** A burst of sums can reach the disk's limit before summaries are evicted. The round then continues without its log.
