"""Coordinators whose disks are slow or fail."""

import os

import pytest

from tests.support.command import FAILPOINTS_BINARY, wait_until


def test_cluster_elects_and_commits_with_writes_slower_than_the_election_timeout(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY)
    coordinators = cluster.list_nodes("coordinator")
    cluster.kill_nodes(*coordinators)
    cluster.start_nodes(*coordinators, failpoints="coordinator-before-log-sync=sleep(900)")
    workload.run_round(cluster)


def test_coordinator_exits_after_a_failed_log_write(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY)
    node = "coordinator-1"
    cluster.kill_nodes(node)
    # The node may reach the failpoint before it is ready, so the exit code of `local start` does not matter.
    cluster.spawn_nodes([node], "coordinator-before-log-sync=2*off->return")[0].wait_for_exit()
    round_number = workload.run_round(cluster)
    wait_until(lambda: cluster.get_pid(node) is None, f"exit of {node}")
    assert "writing the Raft log failed" in (cluster.directory / "nodes" / node / "log").read_text()

    cluster.start_nodes(node)
    cluster.wait_until_healthy()
    cluster.kill_nodes("coordinator-0")
    workload.check_output(cluster.fetch_round(round_number))


@pytest.mark.parametrize("role", ["leader", "follower"])
def test_status_names_a_coordinator_whose_disk_hangs(cluster, workload, role):
    """Opening a FIFO for writing blocks until it has a reader, as any write does on a disk that hangs."""
    leader = cluster.get_leader()
    node = leader if role == "leader" else min(set(cluster.list_nodes("coordinator")) - {leader})
    fifo_path, probe_path = cluster.get_output_path(""), cluster.get_data_directory(node) / "probe"
    os.mkfifo(fifo_path)
    os.link(fifo_path, probe_path.with_name("link"))
    probe_path.with_name("link").replace(probe_path)

    def is_reported(status):
        has_warning = any(node in warning and "disk" in warning for warning in status["warnings"])
        return has_warning and not status["healthy"] and status["leader"] not in (None, node)

    wait_until(cluster.get_status, "disk warning", is_reported)
    workload.run_round(cluster)
    probe_path.unlink()
    fifo_path.read_bytes()
    cluster.wait_until_healthy()
