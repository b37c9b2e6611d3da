# K26: no service when a coordinator restarts while another is down

**Found by** a review of the documented limits, by a model.

**Symptom.** One of three coordinators is down, and a second restarts on its intact disk. Nothing commits until an operator acts.

**Why no rule on the coordinators' data can fix it.** A is running, B has restarted, and C is silent. Two histories give A and B the same disks:

1. C stopped, and B restarted on its own disk.
2. A was cut off. B elected C, and the two confirmed a write. C stopped, and B restarted on a copy of its disk from before that election.

A saw its peers fall silent and B return, in both. Serving is right in the first, and loses a confirmed write in the second, with one old disk.
The aggregators cannot decide it either: they store no offer or decline, and C may only be cut off from them. Time separates the two only if B
returns within A's lease of 900 ms, and would make safety depend on clocks. So B waits. Five coordinators tolerate this case.

A restart of all coordinators with silent aggregators in two failure domains has the same form: those may be the only ones that saw a later state.

**Fixed: five coordinators.** With one dead and a leader that reached only one peer, the cluster stalled until the network healed: the leader's
heartbeats kept that peer from voting in the majority that it formed with the other two. A coordinator that has reached no majority for over 2 s now sends no
entries to the voters that it does reach. Pings decide this, so a slow disk does not cause it, unlike openraft's setting in [raft-timeouts.md](raft-timeouts.md).
It has no effect with three coordinators, or during a change of the membership.

**Test.** `test_majority_of_five_replaces_a_leader_that_reaches_only_one_peer`. `test_round_commits_after_a_restart_beside_a_stopped_coordinator` is an
expected failure.
