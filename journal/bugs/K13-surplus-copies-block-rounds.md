# K13: surplus copies kept every round from opening

**Found by** the tests of [repairs between rounds](../failure-domains.md#repairs-between-rounds).

**Symptom.** After an aggregator was down for 10 s, disks that held the kept round and the next one refused every opening with `disk_full`.

**Cause.** Repair had made third copies. They stayed until their round expired, and only a commit expires one.

**Fix.** When no round can open and no expiry helps, all aggregators verify their sums, and their assignments then list the surplus ones. Holders have
one order: those of the manifest, then by name. A copy is surplus only if two earlier ones count, so two leaders with different views cannot delete
each other's survivors. That answers the earlier objection to a delete message.

**Test.** `test_surplus_copies_give_their_space_to_the_next_round`, for a hot and a cold round.

**An empty disk.** An aggregator that returned empty had no third copies, and the repairs kept the others full. In the same state, it now receives the slices
whose manifests name it. It precedes the repair's holder in the order, whose copy is then surplus. This only adds copies, so the deletion's rule is unchanged.
The test is `test_round_opens_after_an_aggregator_returns_with_an_empty_disk`. A node under a new name receives none: no order that all leaders share puts it first.

**Cost.** Openings are refused until the verification and enough copies have ended. Two limits remain, because both are a real lack of space: a failover that fits nowhere
aborts at the deadline, and a disk with less than twice the round's space takes repairs only between rounds.
