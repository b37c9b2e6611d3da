# K6: no general guard against a panic of the leader

**Found by** a review of the documented limits, by a model.

**Concern.** A panic aborts the process, so a replicated state that makes a leader panic would end every coordinator in turn.

**What was tried.** A model listed the 23 `expect` and `unreachable!` calls of `core::cluster` and `core::leader`, and found no trigger among
them. That is no proof, and indexing and arithmetic were not reviewed. The simulator's first 2,000 seeds, with delayed and duplicated
operator requests, cause no panic.

**Random requests.** `core` checks for overflow in releases too. `no_request_or_merged_state_makes_the_leader_panic` therefore drives the leader with random requests that have
values at their limits, restores and merges. Of 1,000 seeds, 7 panicked at two indexes in `leader/copies.rs`: an aggregator reported a lost log's sum that had the name of a
current one and a higher slice index. That needs equal update digests under two slice counts. The leader now ignores such a sum.
With a copy of a kept sum's file under slice index 7, two of three coordinators of 0.4.0 exited in turn, and none of 0.5.0. The same with a live round's sum made neither release panic.
The test sends no progress reports, which the simulator covers. It missed [N148](N148-merge-leaves-no-slices.md).

**Not built.** Catching the panic helps only if the leader can then leave the state that causes it. Aborting the live round would cover
[K4](K4-model-changed-by-recovery.md), whose cause is fixed. For any other state, a leader that restarts at each tick serves no more than one
that exits. The bug stays open, because a search is no proof.

Nor would it be safe everywhere: a panic can leave the leader's reports half updated, and building a new leader restarts every timer. One request that panics each second, such as a
monitor's `status`, would then stall every round without any exit that shows it.

**Test.** `test_round_is_readable_while_the_leader_panics_on_the_live_round` in tests/known_issues/test_coordinators.py is an expected failure. A failpoint makes each leader panic
before an acceptance. Two of three coordinators exit in turn, and no committed round can be fetched. It shows the effect, and no real trigger.
