"""An aggregator keeps the file of a sum that fails its verification, until a repair has replaced it."""

import re

import pytest

from tests.support.command import EXIT_REFUSED, wait_until
from tests.support.disk_errors import DiskErrors
from tests.support.disks import flip_bit
from tests.support.recovery import wait_for_warning
from tests.support.workload import Workload
from tests.test_readable_copies import NODE, get_node_state, list_round_files, start_cluster_with_round

HEADER_OFFSET, CONTENT_OFFSET = 0, 4096


def wait_for_quarantine(cluster, file_count=1):
    log_path = cluster.get_data_directory(NODE).with_name("log")
    wait_until(
        lambda: len(re.findall("quarantining a|deleting a damaged", log_path.read_text())) >= file_count,
        "failed verification",
        timeout_seconds=60,
    )


def restart_node(cluster):
    cluster.kill_nodes(NODE)
    cluster.start_nodes(NODE)


@pytest.mark.parametrize(
    ("is_cold", "is_restarted"), [(False, True), (False, False), (True, True)], ids=["start", "scrub", "cold"]
)
def test_repeated_wrong_read_does_not_delete_the_last_copy(start_cluster, workload, is_cold, is_restarted):
    """The disk passes its probe. Its copy counts again without a restart."""
    cluster = start_cluster_with_round(start_cluster, workload, is_cold, aggregators=2)
    errors = DiskErrors(cluster, NODE)
    path = list_round_files(cluster, NODE)[0]
    cluster.wipe_disk("aggregator-1")
    errors.corrupt_reads(path)
    if is_restarted:
        restart_node(cluster)
    wait_for_quarantine(cluster)
    cluster.start_nodes("aggregator-1")
    assert path.exists()
    wait_for_warning(cluster, f"damaged files are kept on {NODE}")
    errors.clear_errors()
    cluster.wait_until_healthy()
    cluster.kill_nodes(NODE)
    workload.check_output(cluster.fetch_round(1))


@pytest.mark.parametrize("offset", [HEADER_OFFSET, CONTENT_OFFSET], ids=["header", "content"])
def test_damaged_last_copy_keeps_its_space_until_its_round_is_deleted(start_cluster, workload, offset):
    cluster = start_cluster_with_round(
        start_cluster, workload, False, aggregators=2, slices=1, disk_limit="1GB"
    )
    workload.run_round(cluster)
    (path,) = list_round_files(cluster, NODE)
    file_bytes = path.stat().st_size

    def get_available_bytes():
        (node,) = (node for node in cluster.get_status()["nodes"] if node["name"] == NODE)
        return node["resources"]["disk_available_bytes"]

    cluster.wait_until_healthy()
    initial_bytes = get_available_bytes()
    cluster.wipe_disk("aggregator-1")
    flip_bit(path, offset)
    restart_node(cluster)
    cluster.start_nodes("aggregator-1")
    wait_for_warning(cluster, f"damaged files are kept on {NODE}")
    assert abs(get_available_bytes() - initial_bytes) < file_bytes / 2
    cluster.run_command("node", "add", cluster.directory).expect_success()
    cluster.run_command("node", "remove", NODE).expect_error(EXIT_REFUSED, "last copy")

    cluster.run_command("round", "delete", 1).expect_success()
    wait_until(lambda: not path.exists(), "deletion of the damaged file")
    wait_until(lambda: get_available_bytes() > initial_bytes + file_bytes / 2, "free space")


@pytest.mark.parametrize("is_cold", [False, True], ids=["hot", "cold"])
def test_aggregator_with_a_quarantined_last_copy_is_neither_removed_nor_drained(
    start_cluster, workload, is_cold
):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold, aggregators=2)
    errors = DiskErrors(cluster, NODE)
    cluster.wipe_disk("aggregator-1")
    errors.corrupt_reads(list_round_files(cluster, NODE)[0])
    restart_node(cluster)
    wait_for_quarantine(cluster)
    cluster.start_nodes("aggregator-1")
    cluster.run_command("node", "add", cluster.directory).expect_success()

    def wait_for_repairs():
        wait_until(lambda: cluster.get_status()["under_replicated_slice_count"] == 1, "repairs")
        wait_for_warning(cluster, f"damaged files are kept on {NODE}")

    wait_for_repairs()
    cluster.run_command("node", "remove", NODE).expect_error(EXIT_REFUSED, "last copy")
    cluster.run_command("node", "drain", NODE).expect_success()
    wait_for_repairs()
    assert get_node_state(cluster, NODE) == "draining"
    errors.clear_errors()
    cluster.run_command("node", "drain", NODE, "--wait").expect_success()
    cluster.run_command("node", "remove", NODE).expect_success()
    workload.check_output(cluster.fetch_round(1))


@pytest.mark.parametrize(
    ("is_cold", "offset"),
    [(False, HEADER_OFFSET), (False, CONTENT_OFFSET), (True, CONTENT_OFFSET)],
    ids=["header", "content", "cold"],
)
def test_damaged_files_are_deleted_after_their_repair_on_any_aggregator(
    start_cluster, workload, is_cold, offset
):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold)
    flipped_bits = [flip_bit(path, offset) for path in list_round_files(cluster, NODE)]
    restart_node(cluster)
    wait_until(lambda: not any(bit.is_present() for bit in flipped_bits), "deletion of the damaged files")
    cluster.wait_until_healthy()
    cluster.wipe_disk("aggregator-1")
    workload.check_output(cluster.fetch_round(1))


def test_damaged_file_is_repaired_on_a_disk_without_space_for_a_second_one(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=500_000)
    cluster = start_cluster_with_round(
        start_cluster, workload, False, aggregators=2, slices=1, disk_limit="3MB"
    )
    (path,) = list_round_files(cluster, NODE)
    flip_bit(path, CONTENT_OFFSET)
    restart_node(cluster)
    wait_until(lambda: set(list_round_files(cluster, NODE)) - {path}, "repair")
    wait_until(lambda: cluster.get_status()["under_replicated_slice_count"] == 0, "report of the repair")
    cluster.wipe_disk("aggregator-1")
    workload.check_output(cluster.fetch_round(1))


def test_start_keeps_an_older_file_whose_replacement_is_damaged(start_cluster, workload):
    cluster = start_cluster_with_round(start_cluster, workload, False, aggregators=2, slices=1)
    (path,) = list_round_files(cluster, NODE)
    cluster.wipe_disk("aggregator-1")
    cluster.kill_nodes(NODE)
    replacement_path = path.with_name(path.name[:-16] + "0" * 16)
    replacement_path.write_bytes(path.read_bytes())
    flip_bit(replacement_path, CONTENT_OFFSET)
    cluster.start_nodes(NODE, "aggregator-1")
    assert path.exists()
    cluster.wait_until_healthy()
    workload.check_output(cluster.fetch_round(1))
    wait_until(lambda: not replacement_path.exists(), "deletion of the damaged file")
