# N150: a round aborted for a lost input that a silent aggregator had

**Found by** simulator seed 23394. No run on real processes has shown it, and none has tried to.

**Symptom.** The round aborted with "every copy of slice 2 of base round 1 is lost", although one aggregator had an intact copy. No data was lost.

**Cause.** That aggregator was cut off from the leader while it received the copy, and the other holder's disk was then wiped. Where overload is possible, a silent
aggregator counts as up for 15 s. A loss was confirmed after 5 s on the leader's clock, and so on a report from before the copy.

**Fix.** Every aggregator must report without the sum at least 5 s after it was first missing.

**Tests.** `keep_the_round_while_a_silent_aggregator_may_have_received_the_base`, and the seed, as `keep_the_round_while_a_silent_aggregator_has_its_base`.

**Cost.** The abort comes up to one report interval later.
