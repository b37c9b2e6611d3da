# N189: a short outage aborts an optimizer round on disks that just admit it

**Found by.** An independent test of the core on small disks, by a model.

**Symptom.** One of four aggregators was down for 6 s and returned with its disk. Slices then moved between `disk_failing` aggregators every 10 s
until the deadline, and the next one or two openings got `disk_full`. In the test's workload, a limit of 4.1 MB refuses the round, 4.4 to 5.0 MB abort
it, and 5.3 MB commit it (one run for each 0.3 MB).

**Cause, from reading.** The leader moves the slices to the survivors, which copy the base's slices and write sums for them. After the return,
placement takes `disk_available_bytes` for free, although those sums and the base's third copies stay: no surplus copy is deleted while a round is live.

**Fix.** [A failover happens whole or not at all](../failover-space.md). A round that does not fit without the aggregator waits for it, with its placement unchanged.

**Test.** `test_optimizer_round_outlasts_a_short_outage`, which aborts with 0.6.0 at 4.4 and 4.7 MB.
