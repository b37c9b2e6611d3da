# N861: a round stalled while aggregators reached only the leader

**Found by** an independent test of partitions, by a model.

**Symptom.** With both holders of a checkpoint cut off from the other aggregators, the round had not ended after 400 s. With eight aggregators split in two, it took 59 to 149 s instead of 1.

**Cause.** A holder counted as available while it reported. A stalled copy tried further destinations blindly, with a doubling timeout.

**Fix.** A round aborts after its deadline once two owners in turn could not copy an input for a site timeout. The leader records the failed dials of a round, and replaces a second
destination at once by one without a failed link. In a single run, the split round took 12 s.

**Cost.** Each round finds the failed links again, at about a second for each destination that it tries.

**Tests.** `abort_after_the_deadline_if_no_owner_can_copy_an_input_from_its_holders` and `try_each_destination_once_and_without_a_timeout_while_they_cannot_dial_the_source`.
