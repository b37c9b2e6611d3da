# N196: after a failover, every optimizer round was refused

**Found by** an independent test of small disks, by a model.

**Symptom.** An aggregator was down briefly, and its slices moved away and back. Every later optimizer round got `disk_full`, although the disks held the same files as
when such a round had opened. Without a commit, the retention freed nothing. Disks with up to 6% more than the round's need showed it.

**Cause.** The aggregator got other slices back than it held of the base. An owner without its slice's inputs needs space for their copies, and the placement
considers only how many slices each aggregator owns.

**Fix.** If a round with a step does not fit, the leader moves slices to aggregators that hold their inputs, and the opening waits for that. It finds chains of
moves that leave the shares as even as they were, so the balancing does not undo them. Each chain gives one more slice such an owner, so the moves end. Nothing moves for a round that fits.

**Test.** `test_optimizer_round_opens_after_other_slices_have_returned_to_an_aggregator`, which fails without the fix.

**Cost.** One log entry before such an opening. Each refused opening of a round with a step also searches for chains, which was not timed.

**Not covered.** A cold base is not reported before its round is live, so no slice moves for it. No run has shown a refusal by that. An opening can
also get `disk_full` for a few seconds, until the third copies that the outage has caused are deleted.

**A second cause.** A later independent test, by a model, stopped an aggregator for 5 s during a round that still committed. Every optimizer round then got `disk_full`.
A partial failover had left that round's copies uneven, with 3, 1 and 2 slices on the three disks. [A failover now happens whole or not at all](../failover-space.md).
`test_optimizer_round_opens_after_an_outage_during_the_previous_one` fails with 0.6.0 at 16.6 MB. Copies that are uneven already are not evened out.
