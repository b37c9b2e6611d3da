"""P1 and P3: whatever a client was told survives the loss of all unsynced writes on every node."""

import contextlib
import time

import pytest

from tests.support.command import EXIT_REFUSED
from tests.support.disk_images import DiskImages, can_mount_images


@pytest.fixture
def cluster(start_cluster, workload):
    if not can_mount_images():
        pytest.skip("needs mkfs.ext4, loop devices and the right to create a mount namespace")
    return start_cluster(workload.model_path, workload.sites, aggregators=3)


@pytest.fixture
def images(cluster):
    with contextlib.closing(DiskImages(cluster)) as images:
        images.move_to_images(*cluster.list_nodes())
        images.start_nodes(*cluster.list_nodes())
        yield images


def test_commits_acceptances_and_revocations_survive_a_power_loss(cluster, images, workload):
    """One test covers all cases, so that parallel tests need no more than six loop devices."""
    nodes = cluster.list_nodes()
    for stopped_node in cluster.list_nodes("aggregator"):
        round_number = cluster.open_round()
        submits = workload.start_submits(cluster, round_number)
        submits[1].wait_for_exit().expect_success()
        images.cut_power(*nodes)
        images.start_nodes(*(node for node in nodes if node != stopped_node))
        workload.check_commit(cluster, round_number, submits)
        images.start_nodes(stopped_node)

    # Sites 1 and 2 exit on their acceptance, so they cannot send their updates again.
    round_number = cluster.open_round(pass_size=1)
    for submit in workload.start_submits(cluster, round_number, [1, 2], until="accepted").values():
        submit.wait_for_exit().expect_success()
    images.cut_power(*nodes)
    images.start_nodes(*nodes)
    workload.start_submits(cluster, round_number, [3, 4])
    assert cluster.wait_for_commit(round_number)["accepted"] == workload.sites
    workload.check_output(cluster.fetch_round(round_number))

    cluster.run_command("site", "revoke", 4).expect_success()
    images.cut_power(*nodes)
    images.start_nodes(*nodes)
    cluster.run_command("round", "list", site=4).expect_error(EXIT_REFUSED, "revoked")

    # Only the outage extends a round, and not the time since the kernel last wrote the `clock` files.
    round_number = cluster.open_round([1, 2], deadline="20m")
    time.sleep(15)
    failed_at = time.monotonic()
    images.cut_power(*nodes)
    images.start_nodes(*nodes)
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number, [1, 2]))
    shown = cluster.show_round(round_number)
    extension_seconds = (shown["deadline_at_ms"] - shown["opened_at_ms"]) / 1000 - 20 * 60
    assert 0 < extension_seconds < time.monotonic() - failed_at + 7

    # The fault itself works: a file without an fsync is lost.
    cluster.kill_nodes(nodes[0])
    (images.get_mount_point(nodes[0]) / "unsynced").write_text("lost")
    images.cut_power(nodes[0])
    assert not (images.get_mount_point(nodes[0]) / "unsynced").exists()
