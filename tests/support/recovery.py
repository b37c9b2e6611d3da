"""Returns all coordinators to an earlier state."""

import contextlib
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path

import msgpack

from tests.support.cluster import Cluster
from tests.support.command import EXIT_REFUSED, wait_until
from tests.support.disks import restore_disk, save_disk


def save_coordinators(cluster: Cluster) -> dict[str, Path]:
    return {node: save_disk(cluster, node) for node in cluster.list_nodes("coordinator")}


def restore_coordinators(cluster: Cluster, snapshots: Mapping[str, Path]) -> None:
    """Starts the coordinators on the result of `save_coordinators`."""
    cluster.kill_nodes(*snapshots)
    for node, snapshot_directory in snapshots.items():
        restore_disk(cluster, node, snapshot_directory)
    cluster.start_nodes(*snapshots)


def restore_block_snapshots(cluster: Cluster, snapshots: Mapping[str, Path]) -> None:
    """Like `restore_coordinators`, with fingerprints that match, as after a snapshot of the block device."""
    cluster.kill_nodes(*snapshots)
    for node, snapshot_directory in snapshots.items():
        restore_disk(cluster, node, snapshot_directory)
        directory = cluster.get_data_directory(node) / "raft"
        (directory / "anchor").touch()
        anchor, log = (directory / "anchor").stat(), (directory / "log.redb").stat()
        seconds, nanoseconds = divmod(anchor.st_ctime_ns, 10**9)
        (directory / "fingerprint").write_text(f"{log.st_ino} {anchor.st_ino} {seconds}.{nanoseconds:09}\n")
    cluster.start_nodes(*snapshots)


@contextlib.contextmanager
def fail_metadata_writes(cluster: Cluster, aggregators: Iterable[str]) -> Iterator[None]:
    """The aggregators keep folding and storing sums."""
    paths = [cluster.get_data_directory(node) / "metadata" for node in aggregators]
    moved_paths = [path.rename(path.with_suffix(".moved")) for path in paths]
    yield
    for path, moved_path in zip(paths, moved_paths, strict=True):
        moved_path.rename(path)


def wait_for_silent_aggregators(cluster: Cluster, names: Iterable[str]) -> None:
    """Waits until `recover` is refused because of exactly `names`."""
    expected = f"later rounds: {', '.join(names)};"
    wait_until(
        lambda: cluster.run_command("recover").expect_error(EXIT_REFUSED)["message"],
        "reports of the other aggregators",
        lambda message: expected in message,
    )


def wait_for_warning(cluster: Cluster, text: str) -> None:
    status = wait_until(
        cluster.get_status,
        f"warning {text!r}",
        lambda status: any(text in line for line in status.get("warnings", [])),
    )
    assert not status["healthy"], status


def recover_after_all_reports(cluster: Cluster, *arguments: str) -> dict:
    wait_for_warning(cluster, "suspended")
    return retry_recover(cluster, *arguments)


def retry_recover(cluster: Cluster, *arguments: str) -> dict:
    """Repeats `recover` while it is refused because of silent aggregators, and expects success."""
    return wait_until(
        lambda: cluster.run_command("recover", *arguments),
        "report of every aggregator",
        lambda result: "have not reported" not in result.last_line.get("message", ""),
    ).expect_success()


def read_head(cluster: Cluster, node: str) -> dict:
    path = cluster.get_data_directory(node) / "metadata/head"
    return msgpack.unpackb(path.read_bytes()[32:], strict_map_key=False) if path.exists() else {}


def wait_for_stored_heads(cluster: Cluster, nodes: list[str], last_round: int, has_ended: bool) -> None:
    def read_last_round(node: str) -> tuple:
        head = read_head(cluster, node)
        return head.get("last_round"), head.get("has_last_round_ended")

    expected = [(last_round, has_ended)] * len(nodes)
    wait_until(lambda: list(map(read_last_round, nodes)), "stored heads", lambda heads: heads == expected)


def wait_for_stored_actions(cluster: Cluster, node: str) -> None:
    """The leader itself waits for at most two aggregators to store a change."""
    expected = cluster.run_command("audit", "actions").expect_success()["after"]
    wait_until(lambda: read_head(cluster, node)["actions"]["last_version"] >= expected, "stored actions")


class LostPeriod:
    """Saves the coordinators' disks and stops two aggregators. Only the others store the later changes."""

    def __init__(self, cluster: Cluster, snapshots: Mapping[str, Path] | None = None):
        self.cluster = cluster
        self.snapshots = snapshots or save_coordinators(cluster)
        aggregators = cluster.list_nodes("aggregator")
        self.stale_nodes, self.current_nodes = aggregators[:2], aggregators[2:]
        cluster.kill_nodes(*self.stale_nodes)

    def restore_without_current_nodes(
        self, restore: Callable[..., None] = restore_coordinators, *arguments: str
    ) -> None:
        cluster = self.cluster
        rounds = cluster.run_command("round", "list").expect_success()["rounds"]
        wait_for_stored_heads(
            cluster, self.current_nodes, rounds[-1]["round"] if rounds else 0, has_ended=True
        )
        wait_for_stored_actions(cluster, self.current_nodes[0])
        cluster.kill_nodes(*self.current_nodes)
        restore(cluster, self.snapshots)
        starts = cluster.spawn_nodes(self.stale_nodes)
        wait_for_silent_aggregators(cluster, self.current_nodes)
        cluster.run_command("recover", "--skip-silent", *arguments).expect_success()
        for start in starts:
            start.wait_for_exit()

    def recover_with_current_nodes(self, *arguments: str) -> dict:
        self.cluster.spawn_nodes(self.current_nodes)
        return recover_after_all_reports(self.cluster, *arguments)
