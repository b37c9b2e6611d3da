"""An earlier release refuses what a later one has stored. The failpoint `next-release` makes a later one."""

import pytest

from tests.support.cluster import Cluster
from tests.support.command import BINARY, EXIT_REFUSED, FAILPOINTS_BINARY, wait_until
from tests.support.disks import restore_disk
from tests.support.recovery import read_head, recover_after_all_reports, save_coordinators, wait_for_warning
from tests.support.releases import get_release_binary
from tests.test_backup import create_backup


@pytest.mark.parametrize("earlier_release", ["0.6.0", "0.7.0", "current"])
def test_backup_from_before_an_upgrade_does_not_undo_it(start_cluster, workload, earlier_release):
    if earlier_release == "current":
        binaries, failpoints = [FAILPOINTS_BINARY] * 2, "next-release=return"
    else:
        binaries, failpoints = [get_release_binary(earlier_release), BINARY], None
    earlier = start_cluster(
        workload.model_path, workload.sites, binary=binaries[0], coordinators=1, aggregators=2
    )
    later, aggregators = Cluster(earlier.directory, binaries[1]), earlier.list_nodes("aggregator")
    backup_path, earlier_version = (
        create_backup(earlier),
        read_head(earlier, aggregators[0]).get("feature_version", 0),
    )
    later.kill_nodes(*later.list_nodes())
    later.start_nodes(*later.list_nodes(), failpoints=failpoints)
    wait_until(
        lambda: min(read_head(later, node).get("feature_version", 0) for node in aggregators),
        "raised version",
        lambda version: version > max(earlier_version, 7),
    )
    round_number = workload.run_round(later)

    later.kill_nodes(*later.list_nodes())
    config_path = earlier.directory / "nodes/coordinator-0/config.toml"
    restore = earlier.spawn("backup", "restore", backup_path, "--config", config_path, "--replace")
    restore.wait_for_exit().expect_success()
    earlier.start_nodes("coordinator-0")
    for node in aggregators:
        assert earlier.spawn_nodes([node])[0].wait_for_exit().exit_code != 0
        assert "cannot use data_directory" in (earlier.directory / "nodes" / node / "log").read_text()
    later.spawn_nodes(aggregators, failpoints)
    wait_for_warning(earlier, "suspended")
    refusal = earlier.run_command("recover", "--skip-silent", "--discard-unrecoverable")
    refusal.expect_error(EXIT_REFUSED, "version")

    later.kill_nodes("coordinator-0")
    later.start_nodes("coordinator-0", failpoints=failpoints)
    recover_after_all_reports(later)
    workload.check_output(later.fetch_round(round_number))


def test_aggregator_marks_its_directory_with_a_format_that_0_7_0_refuses(start_cluster, workload):
    """Releases 0.3.0 to 0.7.0 accept the format versions 1 and 2."""
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    directory = cluster.get_data_directory("aggregator-0")
    assert (directory / "disk").read_bytes()[8] == (directory / "metadata/configuration").read_bytes()[0] == 3


def test_earlier_coordinator_that_missed_a_recovery_does_not_apply_it(start_cluster, workload):
    binary = get_release_binary("0.7.0")
    cluster = start_cluster(workload.model_path, workload.sites, binary=binary, aggregators=3, isolated=True)
    snapshots, outdated = save_coordinators(cluster), "coordinator-2"
    cluster.kill_nodes(*cluster.list_nodes())
    for node, snapshot_directory in snapshots.items():
        restore_disk(cluster, node, snapshot_directory)
    others = ["coordinator-0", "coordinator-1"]
    starts = cluster.spawn_nodes([outdated])
    cluster.binary = BINARY
    starts += cluster.spawn_nodes(others)
    for start in starts:
        start.wait_for_exit().expect_success()
    cluster.spawn_nodes(["aggregator-1", "aggregator-2"])
    log_path = cluster.directory / "nodes" / outdated / "log"
    wait_until(
        log_path.read_text,
        "start of Raft",
        lambda text: "Raft started" in text.split("coordinator started")[-1],
    )
    wait_for_warning(cluster, "start aggregator-0, or")
    cluster.cut_off(outdated)
    for node in others:
        cluster.network.reset_connections(cluster.get_listen_ports(node))
    wait_until(lambda: cluster.run_command("recover", "--skip-silent").exit_code == 0, "recovery")

    cluster.network.heal_partitions()
    wait_until(
        lambda: (
            "recover by" in log_path.read_text()
            or "format_version=3" in str(cluster.get_status().get("warnings"))
        ),
        "answer of the earlier coordinator",
    )
    assert "recover by" not in log_path.read_text()
    cluster.kill_nodes(outdated)
    cluster.start_nodes(outdated, "aggregator-0")
    cluster.wait_until_healthy()
