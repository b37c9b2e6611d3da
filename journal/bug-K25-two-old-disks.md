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

- While only one of three or more domains works, changes take effect but exit 5, and `node add` must follow the removal of lost aggregators.
- A cluster with two domains, one of them down, needs `recover --skip-silent --trust-disks` after a restart of most coordinators. So does one
  with two domains down after a restart of only two of three. An aggregator on an empty disk counts as down. Until then not even committed rounds are served,
  which gives up two promises of 0.4.0 for such clusters: that a restart tolerates one silent domain, and that a round stays readable after the loss of one
  aggregator and a restart of a single coordinator. Serving them would admit a site whose revocation only the silent domain has stored. The case is an expected
  failure of K26, `test_round_is_readable_after_a_restart_with_one_of_two_failure_domains`, and the test of power loss now has three aggregators instead of two.
  Requiring both domains for a change instead would make the failure of one machine block every command.
- One more election when two coordinators restart beside a running one. One more write of the head in each round that is followed by an idle
  second, and one of `boot-ids` for each start of a peer.

## What remains

- The last domain must be able to remove the others, or the cluster could not be repaired. A snapshot from before that removal still counts
  the removed aggregators, if someone starts them again. `test_snapshots_keep_a_change_that_followed_the_removal_of_an_aggregator` is an expected failure.
- A change that release 0.4.0 confirmed may be in one domain only.
- Coordinators that resume a snapshot of their memory have the state of paused ones, which continue with two domains down. Only a write quorum of most
  aggregators would expose them, and the cluster would then stop whenever half are down. No test can stage this on one machine.
