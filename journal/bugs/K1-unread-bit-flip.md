# K1: a copy was given up while the other had an unread bit flip

**Found by** the random fault harness, with seed 104.

**Symptom.** Bits flipped in the sums of a running aggregator, and `status` stayed `healthy` until the scrubber read them. Wiping or removing the
other holder in that time lost the round.

**Cause.** Nothing read the remaining copy before the other was given up.

**Fix.** A drain, and a removal that leaves any sum with fewer than two copies, give the other aggregators a new `verification_id`. Each reads all its
sums and reports the ID. The node is `drained`, or removed, only after that. A verification permits its removal for 10 minutes. An aggregator of 0.3.0
reports no ID, and is not waited for.

**Test.** `test_removal_verifies_the_remaining_copies`, `test_drain_leaves_two_verified_copies`, and
`remove_an_aggregator_only_after_a_recent_verification`.

**Other attempts.** A disk that is wiped or lost without notice, seconds after a flip on the other holder, still loses the slice. That is two disk
failures, and no fix exists with two copies: only a read shows a flip, and a bit can flip between any read and the wipe.

**The documented procedures.** Draining, removal and the deletion of surplus copies verify first. Two did not: replacing a disk whose writes fail, and
reinstalling a machine. A repair reads the surviving copy, but with two failure domains there is none. Both now say to verify the others first, by a drain or by restarts.

**A later review** read each path that gives up or counts a copy, and found nothing to add. A drain ends only after the others have verified and each sum has two copies without
the node. A removal that leaves one copy needs a verification that was requested by it. Every verification reads with direct I/O, and covers cold rounds and optimizer state. A
damaged sum starts a verification of its whole disk. The background scrub takes 2% of the disk's time; a faster one would shorten the window but cannot close it.

**Cost.** A drain or such a removal takes as long as the fullest other disk takes to read, and twice that during a round. A new leader repeats it for
a node that is still draining or drained.

**A cycle for the latest and pinned rounds.** One cycle over a long history takes days, and a round that committed meanwhile waited for the next. The leader now names the latest
and the pinned rounds, with those that have their frozen tensors and files, and a second cycle reads only these, with another 2% of the disk's time. The window is shorter, and still
exists. `test_scrub_of_a_long_history_delays_no_priority_round` tests it.
