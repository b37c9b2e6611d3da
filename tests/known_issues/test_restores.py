"""What a restore of the coordinators can still lose."""

import contextlib
import signal

from tests.support.command import wait_until
from tests.support.disks import restore_disk, save_disk
from tests.support.duplicates import FloatingAddress, choose_free_port, start_duplicate
from tests.support.known_bugs import check_promise, known_bug
from tests.support.recovery import (
    LostPeriod,
    recover_after_all_reports,
    restore_block_snapshots,
    restore_coordinators,
    save_coordinators,
    wait_for_silent_aggregators,
)
from tests.test_merges import commit_round_on_removed_nodes


@known_bug("K25", "the earlier disk of a replaced aggregator confirms snapshots")
def test_snapshots_keep_a_change_when_a_replaced_disk_returns(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=3)
    snapshots, earlier_disk = save_coordinators(cluster), save_disk(cluster, "aggregator-0")
    cluster.kill_nodes("aggregator-1")
    cluster.wipe_disk("aggregator-0")
    cluster.start_nodes("aggregator-0")
    cluster.run_command("site", "revoke", 1).expect_success()
    cluster.kill_nodes("aggregator-2")
    restore_disk(cluster, "aggregator-0", earlier_disk)
    restore_block_snapshots(cluster, snapshots)
    cluster.start_nodes("aggregator-0", "aggregator-1")
    result = cluster.run_command("round", "list", site=1)
    with check_promise():
        assert result.exit_code != 0


@known_bug("K25", "a coordinator that resumes its earlier memory checks no aggregator")
def test_resumed_memory_keeps_a_change_that_only_stopped_aggregators_have(start_cluster, workload):
    """The paused process stands for the snapshot, and a duplicate for the later history."""
    cluster, node = start_cluster(workload.model_path, workload.sites, coordinators=1), "coordinator-0"
    aggregators = cluster.list_nodes("aggregator")
    stale_nodes, current_nodes = aggregators[:2], aggregators[2:]
    with contextlib.closing(FloatingAddress(cluster, node)) as address:
        cluster.wait_until_healthy()
        snapshot_directory = save_disk(cluster, node)
        cluster.signal_node(node, signal.SIGSTOP)
        cluster.kill_nodes(*aggregators)
        address.target_port = choose_free_port()
        duplicate = start_duplicate(cluster, node, snapshot_directory, address.target_port)
        starts = cluster.spawn_nodes(current_nodes)
        wait_for_silent_aggregators(cluster, stale_nodes)
        cluster.run_command("recover", "--skip-silent").expect_success()
        cluster.run_command("site", "revoke", 1).expect_success()
        for start in starts:
            start.wait_for_exit()
        cluster.kill_nodes(*current_nodes)
        duplicate.kill()
        address.target_port = address.node_port
        cluster.signal_node(node, signal.SIGCONT)
        cluster.spawn_nodes(stale_nodes)
        result = cluster.run_command("round", "list", site=1)
    with check_promise():
        assert result.exit_code != 0


@known_bug("K19", "a revocation that only skipped aggregators have stored does not hold")
def test_revocation_holds_while_its_aggregators_are_skipped(cluster):
    period = LostPeriod(cluster)
    cluster.run_command("site", "revoke", 1).expect_success()
    period.restore_without_current_nodes()
    result = cluster.run_command("round", "list", site=1)
    with check_promise():
        assert result.exit_code != 0


@known_bug("K33", "a restore loses the records that exceed 1% of the aggregators' disks")
def test_restore_keeps_more_records_than_the_aggregators_have_space_for(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, disk_limit="6MB", aggregators=2, slices=2)
    snapshots = save_coordinators(cluster)
    for _ in range(20):
        published = cluster.run_command("model", "publish", workload.model_path).expect_success()
        cluster.run_command("round", "delete", published["round"]).expect_success()
    restore_coordinators(cluster, snapshots)
    recovered = recover_after_all_reports(cluster)
    with check_promise():
        assert recovered["missing_rounds"] == []


@known_bug("N187", "a copy resumes without the rounds of aggregators that it has removed and that are down")
def test_restore_keeps_a_round_whose_removed_holders_are_down(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=4)
    period, later_snapshots, round_number = commit_round_on_removed_nodes(cluster, workload)
    cluster.kill_nodes(*period.stale_nodes)
    restore_coordinators(cluster, later_snapshots)
    cluster.spawn_nodes(period.current_nodes)
    wait_until(lambda: cluster.run_command("recover").exit_code == 0, "recovery")
    cluster.spawn_nodes(period.stale_nodes)
    result = cluster.run_command("round", "show", round_number)
    with check_promise():
        assert result.exit_code == 0
