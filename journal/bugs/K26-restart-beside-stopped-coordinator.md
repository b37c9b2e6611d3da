# K26: no service when a coordinator restarts while another is down

**Found by** a review of the documented limits, by a model.

**Symptom.** One of three coordinators is down, and a second restarts on its intact disk. Nothing commits until an operator acts.

**Why no rule on the coordinators' data can fix it.** A is running, B has restarted, and C is silent. Two histories give A and B the same disks:

1. C stopped, and B restarted on its own disk.
2. A was cut off. B elected C, and the two confirmed a write. C stopped, and B restarted on a copy of its disk from before that election.

A saw its peers fall silent and B return, in both. Serving is right in the first, and loses a confirmed write in the second, with one old disk.
The aggregators cannot decide it either: they store no offer or decline, and C may only be cut off from them. Time separates the two only if B
returns within A's lease of 900 ms, and would make safety depend on clocks. So B waits. Five coordinators tolerate this case.

A restart of all coordinators with silent aggregators in two failure domains has the same form: those may be the only ones that saw a later state
(the expected failure `test_round_is_readable_after_a_restart_with_two_failure_domains_down`).

**Fixed: five coordinators.** With one dead and a leader that reached only one peer, the cluster stalled until the network healed: the leader's
heartbeats kept that peer from voting in the majority that it formed with the other two. A coordinator that has reached no majority for over 2 s now sends no
entries to the voters that it does reach. Pings decide this, so a slow disk does not cause it, unlike openraft's setting in [raft-timeouts.md](../raft-timeouts.md).
It has no effect with three coordinators, or during a change of the membership.

**Test.** `test_majority_of_five_replaces_a_leader_that_reaches_only_one_peer`. `test_round_commits_after_a_restart_beside_a_stopped_coordinator` is an
expected failure.

**Fixed: the error.** A site read only that no coordinator "is the leader", or that the cluster "is recovering from a restart". Now a coordinator whose
gate has waited for over 2 s, and a leader that waits for aggregators or is suspended, each name that cause and refer to `shardfold status`. Within the 2 s the reply stays
`NotLeader`, which clients use to shorten their waits. The tests are the two `test_site_is_told_that_…` in `tests/test_restore_evidence.py`.

## A restart with one of only two failure domains

Release 0.4.0 served this case, and [K25](K25-two-old-disks.md)'s fix stopped that. With the domains A and B, a rule can have only two of these:

1. While A is down, B confirms changes: a revocation, an abort, or the `node add` that replaces A.
2. While B is down or empty, restarted coordinators answer on A's report.
3. No confirmed change is lost on snapshots of the coordinators' disks.

**Proof.** In one history, a power cut destroys B. In the other, A stops, B confirms a revocation by 1 and then stops or is wiped, the coordinators return to
their snapshots, and A starts. A and the coordinators have the same disks in both, so 2 serves the revoked site. The histories are the expected failure
`test_round_is_readable_after_a_restart_with_one_of_two_failure_domains` and `test_snapshots_wait_for_the_other_of_two_failure_domains`.

| Option, none of them built | Why not |
|---|---|
| Give up 1: confirm only in two domains | It is safe. But the failure of one machine would make every command exit 5, and `node add` could not replace it. Now that takes a restart of most coordinators as well, and one command ends it |
| Serve only committed rounds, by number | Their bytes are right, but the second history serves a revoked site, or a round that was hidden or deleted |
| That, with two domains for revocations only | B adds C, and the two confirm the revocation. So `node add` would need both domains too |
| Let one fixed domain decide | Its loss then stops both 1 and 2 |
| Log that B is out, so that A alone suffices until B returns | It misses a power cut, which takes B and the coordinators at once, and B could not continue after A's loss |
| Tell a process's restart from a rollback by a file in memory | It misses reboots, and puts state outside the data directory |

So the cluster keeps 1 and 3. A third failure domain, or `recover --skip-silent --trust-disks`, avoids the wait.
