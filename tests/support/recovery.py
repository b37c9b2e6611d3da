"""Returns all coordinators to an earlier state."""

from collections.abc import Mapping
from pathlib import Path

import msgpack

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


def recover_after_all_reports(cluster: Cluster, *arguments: str) -> dict:
    wait_for_warning(cluster, "suspended")
    return wait_until(
        lambda: cluster.run_command("recover", *arguments),
        "report of every aggregator",
        lambda result: "have not reported" not in result.last_line.get("message", ""),
    ).expect_success()


def _read_head(cluster: Cluster, node: str) -> dict:
    path = cluster.get_data_directory(node) / "metadata/head"
    return msgpack.unpackb(path.read_bytes()[32:]) if path.exists() else {}


def wait_for_stored_heads(cluster: Cluster, nodes: list[str], last_round: int, has_ended: bool) -> None:
    def read_last_round(node: str) -> tuple:
        head = _read_head(cluster, node)
        return head.get("last_round"), head.get("has_last_round_ended")

    expected = [(last_round, has_ended)] * len(nodes)
    wait_until(lambda: list(map(read_last_round, nodes)), "stored heads", lambda heads: heads == expected)


def wait_for_stored_actions(cluster: Cluster, node: str) -> None:
    """The leader itself waits only briefly for an aggregator to store a change."""
    expected = cluster.run_command("audit", "actions").expect_success()["after"]
    wait_until(lambda: _read_head(cluster, node)["actions"]["last_version"] >= expected, "stored actions")


class LostPeriod:
    """Saves the coordinators' disks and stops two aggregators. Only the others store the later changes."""

    def __init__(self, cluster: Cluster, snapshots: Mapping[str, Path] | None = None):
        self.cluster = cluster
        self.snapshots = snapshots or save_coordinators(cluster)
        aggregators = cluster.list_nodes("aggregator")
        self.stale_nodes, self.current_nodes = aggregators[:2], aggregators[2:]
        cluster.kill_nodes(*self.stale_nodes)

    def restore_without_current_nodes(self) -> None:
        cluster = self.cluster
        rounds = cluster.run_command("round", "list").expect_success()["rounds"]
        wait_for_stored_heads(
            cluster, self.current_nodes, rounds[-1]["round"] if rounds else 0, has_ended=True
        )
        wait_for_stored_actions(cluster, self.current_nodes[0])
        cluster.kill_nodes(*self.current_nodes)
        restore_coordinators(cluster, self.snapshots)
        starts = cluster.spawn_nodes(self.stale_nodes)
        wait_until(
            lambda: cluster.run_command("recover").last_line.get("message", ""),
            "reports of the stale aggregators",
            lambda message: f"later rounds: {', '.join(self.current_nodes)};" in message,
        )
        cluster.run_command("recover", "--skip-silent").expect_success()
        for start in starts:
            start.wait_for_exit()

    def recover_with_current_nodes(self, *arguments: str) -> dict:
        self.cluster.spawn_nodes(self.current_nodes)
        return recover_after_all_reports(self.cluster, *arguments)
