# N710: after a burst of 10,000 offers, the leader takes working aggregators to be down

**Found by** a model, in [rounds of 10,000 sites on 256 aggregators](../largest-fleet.md) on one machine.

**Symptom.** All sites offer within 3 s. In 8 of 13 runs, the leader then marked 248 or more aggregators down, and they reported again after at most 5.7 s. No site was dropped, and the two such rounds
that ran to their end were correct. In two runs with an experimental lock, one aggregator lost its 4 slices.

**Cause.** Not established. The reports have been punctual until then, so their timeout is 2 s. The leader encodes 2.6 million offers on the threads that also serve the reports, while 256 aggregators
decode them on 28 cores and begin their handshakes. The runs do not tell which side delays the reports.

**Open.** Giving the reports precedence at the leader's lock changed nothing. `expect_late_reports` at a large burst would probably end it, but an aggregator that is really lost then would keep its slices for 15 s. That was not tried.

**Test.** None: it needs an idle machine with 32 cores.
