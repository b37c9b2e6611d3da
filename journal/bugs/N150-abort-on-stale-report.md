# N150: a round aborted for a lost input that a silent aggregator had

**Found by** simulator seed 23394.

**Symptom.** The round aborted with "every copy of slice 2 of base round 1 is lost", although one aggregator had an intact copy. No data was lost.

**Cause.** That aggregator was cut off from the leader while it received the copy, and the other holder's disk was then wiped. Where overload is possible, a silent
aggregator counts as up for 15 s. A loss was confirmed after 5 s on the leader's clock, and so on a report from before the copy.

**Fix.** Every aggregator must report without the sum at least 5 s after it was first missing.

**On real processes.** Of two aggregators, one was cut off from a new leader while it copied the base, and the other was then wiped. Release 0.4.0 aborted the round. With that fix,
2 of 8 runs still did, at the moment when the link returned: TCP then delivered a report from before the copy, and the leader dated it by its arrival.

**Second fix.** A silence of 2 s restarts the 5 s, also for an aggregator that still counts as up. All 12 further runs then committed. That case depends on TCP's timers, so it is not in the test suite.

**Tests.** `keep_the_round_while_a_silent_aggregator_may_have_received_the_base`, and the seed, as `keep_the_round_while_a_silent_aggregator_has_its_base`.

**Cost.** The abort waits for 5 s in which every aggregator reports.
