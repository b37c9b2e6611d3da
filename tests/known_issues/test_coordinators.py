"""Coordinators that are unreachable, that restart, or whose disks are old or hang."""

import pytest

from tests.support.disks import restore_disk, save_disk
from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import list_failures
from tests.support.workload import Workload

# The default `--leader-timeout` of 30 s, and time for the round.
COMMAND_TIMEOUT_SECONDS = 45


@pytest.fixture
def workload(tmp_path):
    return Workload(tmp_path / "updates", range(1, 9), element_count=10_003)


@pytest.fixture
def cluster(start_cluster, workload):
    """Has committed round 1."""
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True)
    cluster.wait_until_healthy()
    workload.run_round(cluster)
    return cluster


@known_bug("K26", "a coordinator that restarts while another is down does not vote")
def test_round_commits_after_a_restart_beside_a_stopped_coordinator(cluster, workload):
    stopped, restarted = set(cluster.list_nodes("coordinator")) - {cluster.get_leader()}
    cluster.kill_nodes(stopped)
    round_number = cluster.open_round()
    cluster.kill_nodes(restarted)
    cluster.spawn_nodes([restarted])
    failures = list_failures(workload.start_submits(cluster, round_number).values(), COMMAND_TIMEOUT_SECONDS)
    assert cluster.get_pid(restarted)
    with check_promise():
        assert failures == []


@known_bug("K25", "two coordinators on old disks lose a confirmed write")
def test_two_old_disks_do_not_undo_a_confirmed_decline(cluster, workload):
    """An aggregator that had seen the write would suspend the cluster, so all are stopped."""
    lagging = min(set(cluster.list_nodes("coordinator")) - {cluster.get_leader()})
    cluster.kill_nodes(lagging)
    round_number = cluster.open_round()
    cluster.kill_nodes(*cluster.list_nodes("aggregator"))
    snapshots = {
        node: save_disk(cluster, node) for node in cluster.list_nodes("coordinator") if node != lagging
    }
    cluster.run_command("round", "decline", round_number, site=1).expect_success()
    expected = cluster.show_round(round_number)["refused"]
    assert expected
    cluster.kill_nodes(*snapshots)
    for node, snapshot_directory in snapshots.items():
        restore_disk(cluster, node, snapshot_directory)
    cluster.spawn_nodes(cluster.list_nodes())
    result = cluster.run_command("round", "show", round_number, leader_timeout="60s")
    with check_promise():
        assert result.exit_code or result.last_line["refused"] == expected, result.last_line
