# The restart gate

## Problem

A coordinator can come back with an old disk: a restored backup, a reverted virtual machine, a controller that lied about an
fsync. Raft assumes that this never happens. With three voters, a write that is on A and B is lost if B forgets it and then
elects C. Checksums do not help, because an old disk is self-consistent, and openraft documents lost data as undefined
behavior. `keeps_a_write_that_an_old_disk_forgot` in `crates/coordinator/tests/cluster` stages this history.

An empty or corrupt disk is the easy case, because the node knows. It draws a new Raft ID, joins as a learner, and one joint
change replaces its old ID. Only `init` and `local start` write a first membership, so empty disks never form a cluster.

## Options

| Option | Result |
|---|---|
| Trust the disk, as plain Raft does | The model checker finds a lost entry after 324 states |
| Rejoin under a new ID at every restart | Safe, but it needs a leader, so a restart of the whole cluster never ends |
| Stay out until a majority plus one has reported its term and log | The first plan. It is safe with three voters and **unsafe with five**: a lost entry after 31,004 states |
| Stay out until every voter has reported | Safe, but five coordinators could not restart with one dead, which is a likely result of a power cut |
| Bound the time for which a vote is counted | Not built. It rests on clocks, and does not cover acknowledgements, which a leader keeps indefinitely |
| Boot IDs in every message, to discard a forgotten reply | Not built. openraft cannot take back a reply that it has counted |
| **Every voter, or else a majority plus one after a fence** | Safe in all 1,627,046 states with three voters and 757,702 with five |

The counterexample with five voters is a quorum that is still being gathered. Leader L has A's acknowledgement of entry x.
A is rolled back and asks B, C and D, none of which has x yet. L then reaches B and commits x on L, A and B. A, C and D can now
elect a leader without x. A forgotten vote does the same.

## Choice

When every voter reports, the node that is gathering a quorum is among them, so the highest reported term and log bound all
that was forgotten. This is the common case, and it costs one round trip and no election.

When a voter is still silent after 2 s, the others are first made to raise their term by 10^9, and report again. They then
refuse the silent node's old term, so its quorum can never complete. The margin is that large because the silent node's term is
unknown; at one election per timeout it takes more than a decade to use up. The fence costs one election.

The node stores the highest term before it starts Raft. It acknowledges entries at once, but neither campaigns with nor votes
for a log below the highest reported one. A report waits for the reporter's fsync: otherwise two nodes could demand a log that
the third then loses in a crash, and nobody could be elected.

A coordinator with an empty disk counts as having reported. It is the one failure that the gate allows for, and otherwise
stopping a cluster, emptying one directory and starting it again would need the override.

## Limits

- One old or lost disk at a time. Two can lose a write that only they held, and the coordinators cannot tell.
- With three coordinators and one down, a second that restarts stays out. `status` names `--trust-disk`. Five tolerate this.
- A majority of lost disks needs a backup, and all old disks need the aggregators (restored-coordinators.md).
- The model (`crates/core/tests/gate_model.rs`) has a fixed membership, one entry for each leader and atomic calls. Three voters
  get three elections, a rollback to any earlier state and one more restart; five get two elections and a rollback to the first
  state. Membership changes are covered only by tests of real coordinators.
