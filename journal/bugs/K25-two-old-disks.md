# K25: coordinators on old disks lost a confirmed change

## Symptom

A review of the documented limits, by a model, found that two coordinators on old disks continued without a write. Release 0.4.0 fixed that for
copies of files. Three parts remained:

1. Disk snapshots, files that `rsync --inplace` put back (N52) and copies made under 0.3.0 counted as a restart. The cluster resumed without
   the one aggregator that had stored a change, or that knew of added ones (L3, K5).
2. `recover --skip-silent` then skipped no round number (K3).
3. Restarted peers forgot which process a duplicate had replaced.

## Cause

A restart tolerated one silent failure domain, and one domain could confirm a change, so the two sets did not intersect. With one coordinator
still running, the leader needed no report at all, and a leader that had been cut off never checked again.

## Fix

A snapshot cannot be told from its disk, so the rule for a restart is now safe for both.

- A write quorum is aggregators in two failure domains, or a whole domain of a cluster that has only two. A restart needs reports that leave no
  write quorum silent. Silent aggregators that have never registered count, because a snapshot may lack their registration.
- That holds whenever a majority has restarted. A coordinator that finds one peer running and another restarted raises the term, so that
  a leader which has kept running checks too.
- `--skip-silent` always skips round numbers. With `--trust-disks` the operator asserts a plain restart.
- Each head names the last confirmed round, so that a new leader with one working domain still serves it.
- A coordinator stores its peers' current and last 4,096 replaced boot IDs in `boot-ids`, before it counts a new process.

| Option | Why not |
|---|---|
| Wait for every aggregator after each restart of a majority | One machine that a power cut destroys would stop a cluster that can commit. The quorums stop only one that cannot |
| Keep one domain's confirmation, and the tolerance of one domain | A and B are down from the time of the snapshot, C confirms a change, and then only A and B run. That gives them the same disks as a power cut that destroyed C |
| Detect `rsync --inplace` by the log's change time | It misses snapshots |

## Test

`tests/test_disk_snapshots.py`, `test_two_old_disks_and_a_coordinator_that_missed_a_change_do_not_resume`,
`test_restart_waits_for_silent_aggregators_whose_registration_a_snapshot_may_lack` and `test_replaced_process_exits_after_its_peers_have_restarted`.

## Cost

- While only one of three or more domains works, changes take effect but exit 5.
- A cluster with two domains, one of them down, needs `recover --skip-silent --trust-disks` after a restart of most coordinators. So does one
  with two domains down after a restart of only two of three. An aggregator on an empty disk counts as down. Until then not even committed rounds are served,
  which gives up two promises of 0.4.0 for such clusters: that a restart tolerates one silent domain, and that a round stays readable after the loss of one
  aggregator and a restart of a single coordinator. Serving them would admit a site whose revocation only the silent domain has stored. The case is an expected
  failure of K26, `test_round_is_readable_after_a_restart_with_one_of_two_failure_domains`, and the test of power loss now has three aggregators instead of two.
  Requiring both domains for a change instead would make the failure of one machine block every command.
- One more election when two coordinators restart beside a running one. One more write of the head in each round that is followed by an idle
  second, and one of `boot-ids` for each start of a peer.

## Removals

The first fix let one stored copy confirm a removal, so that the last domain could repair the cluster. C then removed A and confirmed changes alone, and
snapshots from before the removal resumed on the reports of A and B. An expected failure, written by a model, showed it.

A removed aggregator now counts in the write quorum until the entry `ConfirmRemoval`, which the leader logs once such a quorum has stored the removal. No second
removal starts before that, so an aggregator that can confirm the first always remains unrevoked. A recovery keeps the lost log's unconfirmed removals.

**Why that is enough.** Take the first confirmation of a version beyond the snapshot. No added aggregator has a head yet, and no removal since the snapshot is
confirmed, so the write quorum is one of the snapshot's aggregators. It is two domains, or all but one domain. The reports cover all but one domain, and two
domains. So they intersect.

**Test.** `test_one_of_three_failure_domains_confirms_no_removal`, which exits 0 from `node remove` without the fix, and `recovered_removal_stays_unconfirmed`.
`test_one_of_two_failure_domains_confirms_changes_after_a_confirmed_removal` guards the other side.

**Cost.** After the loss of all domains but one of three or more, the operator starts a lost aggregator on an empty disk before any repair. One more entry for each
removal, from feature version 5.

**Not built.** Draining first, and ignoring a draining aggregator's report, needs no new entry. But each forced removal would make all aggregators verify their
sums, and an abandoned one would weaken every later restart.

## What remains, and why no rule removes it

Each case has two histories that leave every running machine the same state. A promise requires service in the first, and the second has lost a change.

| Service is promised | A change is lost |
|---|---|
| A power cut destroys C. A and B restart | B stops. A starts on an empty disk and confirms a change with C. C stops, and the coordinators and A return to their earlier disks |
| The coordinators pause while C and D fail. A and B go on | A and B are cut off, and C and D confirm a change and stop. The coordinators resume their earlier memory |
| A power cut destroys C | Under release 0.4.0, C alone confirms a change and stops. The coordinators return to their snapshots |

The first is the expected failure `test_snapshots_keep_a_change_when_a_replaced_disk_returns`. To refuse it, a restart must wait for every aggregator, or an
aggregator on an empty disk must never confirm a change, so that two lost disks of three would end the cluster. To refuse the second, a leader must stop whenever two
domains are down, however many work. Clocks do not help, because a pause can last as long as the lost history.
`test_resumed_memory_keeps_a_change_that_only_stopped_aggregators_have` is its expected failure: a paused process stands for the snapshot, and a duplicate for the lost history.
The third case needs release 0.4.0's program, and has no test.
