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

**The search was no proof.** [N801](N801-recovered-quorum-round-panics.md) was a real trigger, and in the state machine, where it was permanent.

**Fix for log entries.** The leader applies each proposal to a trial state first, and does not log one that panics. The trial state has the proposals in flight, and is copied again
only when it is idle and out of date, or after 512 entries.

| Option | Outcome |
|---|---|
| Catch the panic when the entry is applied, and skip it | Needs a rollback of a half-applied entry. A later release that can apply it would diverge from one that skipped it |
| A trial on a new copy for each proposal | Misses the proposals in flight, and copies all sites for each offer |
| A trial state that follows the proposals | Chosen |

**Fix for the leader's logic.** A panic ends the leadership, so no half-updated report is used. The first objection to this was that a monitor's `status` could then restart the timers each second. So the kind of
request that has failed is refused to that identity for a minute. A second failure of the leader's own work aborts the live round, and leaves only downloads for a minute. One in that state drops the cold rounds too.

**Cost.** The leader applies each entry twice, and keeps a second copy of what the last 512 entries changed.

**Not covered.** An entry that an earlier release has logged, a panic in `Leader::new` that no abort removes, and one outside the leader and the state machine.

**Tests.** tests/test_leader_panics.py injects panics in an entry, an acceptance, each tick and a request. They replace an expected failure whose failpoint was in the coordinator's I/O,
where `test_failpoints.py` needs it to end the process.
