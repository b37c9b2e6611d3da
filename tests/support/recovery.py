"""Returns all coordinators to an earlier state."""

from collections.abc import Mapping
from pathlib import Path

from tests.support.cluster import Cluster
from tests.support.command import wait_until
from tests.support.disks import restore_disk, save_disk


def save_coordinators(cluster: Cluster) -> dict[str, Path]:
    return {node: save_disk(cluster, node) for node in cluster.list_nodes("coordinator")}


def restore_coordinators(cluster: Cluster, snapshots: Mapping[str, Path]) -> None:
    """Starts the coordinators on the result of `save_coordinators`."""
    cluster.kill_nodes(*snapshots)
    for node, snapshot_directory in snapshots.items():
        restore_disk(cluster, node, snapshot_directory)
    cluster.start_nodes(*snapshots)


def wait_for_warning(cluster: Cluster, text: str) -> None:
    status = wait_until(
        cluster.get_status,
        f"warning {text!r}",
        lambda status: any(text in line for line in status.get("warnings", [])),
    )
    assert not status["healthy"], status


def recover_after_all_reports(cluster):
    wait_for_warning(cluster, "suspended")
    wait_until(
        lambda: cluster.run_command("recover"),
        "report of every aggregator",
        lambda result: "have not reported" not in result.last_line.get("message", ""),
    ).expect_success()
