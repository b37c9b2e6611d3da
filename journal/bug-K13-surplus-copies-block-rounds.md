# K13: surplus copies kept every round from opening

**Found by** the tests of [repairs between rounds](failure-domains.md#repairs-between-rounds).

**Symptom.** After an aggregator was down for 10 s, disks that held the kept round and the next one refused every opening with `disk_full`.

**Cause.** Repair had made third copies. They stayed until their round expired, and only a commit expires one.

**Fix.** When no round can open and no expiry helps, all aggregators verify their sums, and their assignments then list the surplus ones. Holders have
one order: those of the manifest, then by name. A copy is surplus only if two earlier ones count, so two leaders with different views cannot delete
each other's survivors. That answers the earlier objection to a delete message.

**Test.** `test_surplus_copies_give_their_space_to_the_next_round`, for a hot and a cold round.

**Cost.** Openings are refused until the verification ends. Two limits remain, because both are a real lack of space: a failover that fits nowhere
aborts at the deadline, and a disk with less than twice the round's space takes repairs only between rounds.
