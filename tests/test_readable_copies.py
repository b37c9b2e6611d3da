"""A copy counts for `status`, repair, drain and removal only while it is known to be readable."""

import contextlib
import errno
import re
import signal
import time

import psutil
import pytest

from tests.support.command import EXIT_REFUSED, wait_until
from tests.support.disk_errors import DiskErrors
from tests.support.disk_images import DiskImages, can_mount_images
from tests.support.disks import flip_bit

NODE = "aggregator-0"


def get_node_state(cluster, name):
    return next(node["state"] for node in cluster.get_status()["nodes"] if node["name"] == name)


def start_cluster_with_round(start_cluster, workload, is_cold, **options):
    """Commits round 1, and if `is_cold`, deletes the later rounds that have made it cold."""
    options = {"aggregators": 3, "coordinators": 1, "slices": 350 if is_cold else 6, **options}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    workload.run_round(cluster)
    if is_cold:
        for _ in range(4):
            cluster.run_command("model", "publish", workload.model_path).expect_success()
        wait_until(lambda: not list(cluster.directory.glob("nodes/*/data/sums/round-1-*")), "cold round")
        for round_number in range(2, 6):
            cluster.run_command("round", "delete", round_number).expect_success()
    return cluster


def list_round_files(cluster, node):
    directory = cluster.get_data_directory(node)
    return sorted([*directory.glob("sums/round-1-*"), *directory.glob("cold/0/1/*")])


def add_full_aggregator(cluster):
    """Adds a failure domain that permits a removal, and has no space for a repair."""
    cluster.run_command("node", "add", cluster.directory, disk_limit="1kB").expect_success()


@pytest.mark.parametrize("is_cold", [False, True], ids=["hot", "cold"])
def test_failed_disk_has_no_copies_until_it_works_again(start_cluster, workload, is_cold):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold, aggregators=2)
    add_full_aggregator(cluster)
    errors = DiskErrors(cluster, NODE)
    errors.fail_path(cluster.get_data_directory(NODE), errno.EIO)
    wait_until(lambda: get_node_state(cluster, NODE) == "disk_failing", "failing disk", timeout_seconds=60)
    cluster.run_command("node", "remove", "aggregator-1").expect_error(EXIT_REFUSED, "last copy")
    # Longer than the interval between two probes.
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        assert get_node_state(cluster, NODE) == "disk_failing"
        time.sleep(0.1)

    flipped_bit = flip_bit(list_round_files(cluster, NODE)[0], 4096)
    errors.clear_errors()
    cluster.wait_until_healthy()
    assert not flipped_bit.is_present()
    cluster.wipe_disk("aggregator-1")
    workload.check_output(cluster.fetch_round(1))


@pytest.mark.parametrize(
    ("is_cold", "pattern", "is_restarted"),
    [
        (False, "sums/round-1-*", True),
        (False, "sums/round-1-*", False),
        (True, "cold/0/1/*", True),
        (True, "cold/0/1", True),
        (True, "cold/0", True),
        (True, "cold", True),
    ],
)
def test_corrupt_inode_is_repaired(start_cluster, workload, is_cold, pattern, is_restarted):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold, aggregators=2, disk_limit="1GB")
    errors = DiskErrors(cluster, NODE)
    old_paths = set(list_round_files(cluster, NODE))
    errors.fail_path(min(cluster.get_data_directory(NODE).glob(pattern)), errno.EBADMSG)
    if is_restarted:
        cluster.kill_nodes(NODE)
        cluster.start_nodes(NODE)
    wait_until(lambda: set(list_round_files(cluster, NODE)) - old_paths, "new copy", timeout_seconds=60)
    cluster.wait_until_healthy()
    cluster.wipe_disk("aggregator-1")
    workload.check_output(cluster.fetch_round(1))


@pytest.mark.parametrize("is_cold", [False, True], ids=["hot", "cold"])
def test_removal_verifies_the_remaining_copies(start_cluster, workload, is_cold):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold)
    # After a start, the background scrub pauses for 10 s.
    cluster.kill_nodes(NODE)
    cluster.start_nodes(NODE)
    cluster.wait_until_healthy()
    for path in list_round_files(cluster, NODE):
        flip_bit(path, 4096)
    wait_until(lambda: cluster.run_command("node", "remove", "aggregator-1").exit_code == 0, "removal")
    cluster.wipe_disk("aggregator-1")
    workload.check_output(cluster.fetch_round(1))


def test_drain_leaves_two_verified_copies(start_cluster, workload):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold=False)
    for path in list_round_files(cluster, "aggregator-1"):
        flip_bit(path, 4096)
    cluster.run_command("node", "drain", NODE, "--wait").expect_success()
    cluster.kill_nodes(NODE, "aggregator-2")
    workload.check_output(cluster.fetch_round(1))


@pytest.mark.parametrize("prefix", ["", "sums/round-"], ids=["all files", "sealed sums"])
def test_disk_that_fails_only_reads_stalls_no_round(start_cluster, workload, prefix):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1)
    base = cluster.run_command("model", "publish", workload.model_path).expect_success()["round"]
    DiskErrors(cluster, NODE).fail_reads(cluster.get_data_directory(NODE) / prefix, errno.EIO)
    round_number = cluster.open_round(base=base, optimizer="sgd")
    for submit in workload.start_submits(cluster, round_number, base=base).values():
        submit.wait_for_exit(60).expect_success()


def test_round_is_lost_although_a_holder_at_its_commit_is_up(start_cluster, workload):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold=False, aggregators=2, copies=2)
    cluster.run_command("node", "add", cluster.directory).expect_success()
    cluster.kill_nodes("aggregator-1", "aggregator-2")
    cluster.wipe_disk(NODE)
    cluster.start_nodes(NODE, "aggregator-2")
    cluster.run_command("node", "remove", "aggregator-1", "--force").expect_success()
    result = cluster.run_command("fetch", cluster.get_output_path())
    assert result.expect_error(EXIT_REFUSED)["error"] == "data_lost"


def test_cold_rounds_are_checked_after_a_disk_recovers(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, coordinators=1, slices=2)
    directory = cluster.get_data_directory(NODE)
    workload.run_round(cluster)
    # The periodic check takes 10 s for each batch of 32 rounds, and reaches round 1 last.
    for _ in range(200):
        cluster.run_command("model", "rollback", 1).expect_success()
    errors = DiskErrors(cluster, NODE)
    errors.fail_path(directory, errno.EIO)
    cluster.fetch_round(201)
    wait_until(lambda: get_node_state(cluster, NODE) == "disk_failing", "failing disk")
    for path in list_round_files(cluster, NODE):
        path.unlink()
    errors.clear_errors()
    cluster.wait_until_healthy()
    assert len(list_round_files(cluster, NODE)) == 2


def test_disk_outage_makes_no_cold_directory_unreadable(start_cluster, workload):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold=True, aggregators=2)
    directory, errors = cluster.get_data_directory(NODE), DiskErrors(cluster, NODE)
    errors.fail_path(directory, errno.EIO)
    wait_until(lambda: get_node_state(cluster, NODE) == "disk_failing", "failing disk")
    list_round_files(cluster, NODE)[0].unlink()
    errors.clear_errors()
    wait_until(lambda: len(list(directory.glob("cold/0/1/*"))) == 350, "repair in cold/", timeout_seconds=60)


def test_aggregator_starts_with_an_unreadable_disk_record(start_cluster, workload):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold=False, aggregators=2)
    DiskErrors(cluster, NODE).fail_path(cluster.get_data_directory(NODE) / "disk", errno.EBADMSG)
    cluster.kill_nodes(NODE)
    cluster.start_nodes(NODE)
    cluster.wait_until_healthy()
    cluster.wipe_disk("aggregator-1")
    workload.check_output(cluster.fetch_round(1))


def restart_with_unreadable_directory(cluster, name):
    errors = DiskErrors(cluster, NODE)
    cluster.kill_nodes(NODE)
    errors.fail_path(cluster.get_data_directory(NODE) / name, errno.EBADMSG)
    cluster.start_nodes(NODE)
    return errors


@pytest.mark.parametrize("name", ["metadata", "work", "sums"])
def test_aggregator_starts_with_an_unreadable_directory(start_cluster, workload, name):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold=False, aggregators=2)
    restart_with_unreadable_directory(cluster, name)
    workload.run_round(cluster)
    cluster.wait_until_healthy()
    cluster.wipe_disk("aggregator-1")
    for round_number in (1, 2):
        workload.check_output(cluster.fetch_round(round_number))


def test_sums_of_both_directories_are_served_once_the_original_is_readable(start_cluster, workload):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold=False, aggregators=2)
    cluster.wipe_disk("aggregator-1")
    errors = restart_with_unreadable_directory(cluster, "sums")
    cluster.start_nodes("aggregator-1")
    workload.run_round(cluster)
    result = cluster.run_command("fetch", cluster.get_output_path(), round=1, leader_timeout="5s")
    assert result.last_line["error"] == "unavailable"
    cluster.wipe_disk("aggregator-1")
    cluster.kill_nodes(NODE)
    errors.clear_errors()
    cluster.start_nodes(NODE)
    for round_number in (1, 2):
        workload.check_output(cluster.fetch_round(round_number))


def test_outdated_metadata_stays_unused_once_it_is_readable(start_cluster, workload):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold=False, aggregators=2)
    directory, errors = (
        cluster.get_data_directory(NODE),
        restart_with_unreadable_directory(cluster, "metadata"),
    )
    wait_until((directory / "spare-metadata/head").exists, "new head")
    cluster.kill_nodes(NODE)
    errors.clear_errors()
    cluster.start_nodes(NODE)
    workload.run_round(cluster)
    wait_until((directory / "spare-metadata/round-2").exists, "record of round 2")
    assert not (directory / "metadata/round-2").exists()


@pytest.mark.parametrize("name", ["head", "configuration", "round-1"])
def test_unreadable_metadata_file_is_stored_again(start_cluster, workload, name):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold=False, aggregators=2)
    directory = cluster.get_data_directory(NODE) / "metadata"
    DiskErrors(cluster, NODE).fail_path(directory / name, errno.EBADMSG)
    cluster.kill_nodes(NODE)
    cluster.start_nodes(NODE)
    workload.run_round(cluster)
    for path in (directory / f"spare-{name}", directory / "round-2"):
        wait_until(path.exists, path.name, timeout_seconds=30)
    cluster.wait_until_healthy()


def test_status_is_not_healthy_while_the_metadata_cannot_be_stored(start_cluster, workload):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold=False, aggregators=2)
    path = cluster.get_data_directory(NODE) / "metadata/configuration"
    cluster.wait_until_healthy()
    path.unlink()
    path.mkdir()
    cluster.run_command("settings", "set", keep_rounds=5).expect_success()
    wait_until(
        lambda: cluster.get_status(),
        "warning about the records",
        lambda status: not status["healthy"] and "records" in str(status["warnings"]),
        timeout_seconds=30,
    )
    path.rmdir()
    cluster.wait_until_healthy()


@pytest.mark.parametrize("is_restarted", [False, True], ids=["running", "restarted"])
def test_damaged_metadata_files_are_fetched_again(start_cluster, workload, is_restarted):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold=False, aggregators=2)
    workload.run_round(cluster)
    names = ["round-1", "round-2", "actions-0", "configuration"]
    paths = [cluster.get_data_directory(NODE) / "metadata" / name for name in names]
    wait_until(lambda: all(path.exists() for path in paths), "mirrored files")
    if is_restarted:
        cluster.kill_nodes(NODE)
    damaged_contents = {path: b"damaged" + path.read_bytes()[7:] for path in paths}
    for path, content in damaged_contents.items():
        path.write_bytes(content)
    if is_restarted:
        cluster.start_nodes(NODE)
    wait_until(
        lambda: [path.name for path in paths if path.read_bytes() == damaged_contents[path]],
        "repaired files",
        lambda damaged_names: not damaged_names,
        timeout_seconds=30,
    )
    cluster.wait_until_healthy()


def test_step_reads_its_base_again_after_a_wrong_read_in_the_page_cache(start_cluster, workload):
    if not can_mount_images():
        pytest.skip("needs mkfs.ext4, loop devices and the right to create a mount namespace")
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, coordinators=1, slices=4)
    base = workload.run_round(cluster)
    with contextlib.closing(DiskImages(cluster)) as images:
        images.move_to_images(NODE)
        images.start_nodes(NODE)
        cluster.wait_until_healthy()
        cluster.signal_node(NODE, signal.SIGSTOP)
        wait_until(lambda: psutil.Process(cluster.get_pid(NODE)).status() == psutil.STATUS_STOPPED, "pause")
        paths = list(images.get_mount_point(NODE).glob(f"sums/round-{base}-*"))
        assert len(paths) == 4
        for path in paths:
            images.cache_wrong_block(NODE, path, 2)
        cluster.signal_node(NODE, signal.SIGCONT)
        cluster.wait_until_healthy()
        rollback = cluster.run_command("model", "rollback", base, timeout_seconds=60).expect_success()
        workload.check_output(cluster.fetch_round(rollback["round"]))


@pytest.mark.parametrize("offset", [0, 4096], ids=["header", "content"])
@pytest.mark.parametrize("is_restarted", [False, True], ids=["scrub", "start"])
def test_one_wrong_read_does_not_delete_the_last_copy(start_cluster, workload, offset, is_restarted):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold=False, aggregators=2, slices=1)
    errors = DiskErrors(cluster, NODE)
    (path,) = list_round_files(cluster, NODE)
    cluster.wipe_disk("aggregator-1")
    if is_restarted:
        cluster.kill_nodes(NODE)
    errors.corrupt_next_read(path, offset)
    starts = cluster.spawn_nodes([NODE])
    errors.wait_for_corrupt_read()
    time.sleep(2)  # A deletion would follow within milliseconds.
    assert path.exists()
    for start in [*starts, *cluster.spawn_nodes(["aggregator-1"])]:
        start.wait_for_exit().expect_success()
    cluster.wait_until_healthy()
    workload.check_output(cluster.fetch_round(1))


@pytest.mark.parametrize("can_delete", [True, False], ids=["failed probe", "refused deletion"])
def test_start_with_wrong_reads_keeps_the_last_copy(start_cluster, workload, can_delete):
    cluster = start_cluster_with_round(start_cluster, workload, is_cold=False, aggregators=2, slices=1)
    errors = DiskErrors(cluster, NODE)
    (path,) = list_round_files(cluster, NODE)
    cluster.wipe_disk("aggregator-1")
    cluster.kill_nodes(NODE)
    errors.corrupt_reads(cluster.get_data_directory(NODE) if can_delete else path)
    if not can_delete:
        errors.fail_deletions(path, errno.EIO)
    (start,) = cluster.spawn_nodes([NODE])
    log_path = cluster.get_data_directory(NODE).with_name("log")
    wait_until(
        lambda: re.search("unreadable sum|cannot delete a file", log_path.read_text()) or not path.exists(),
        "read",
    )
    errors.clear_errors()
    time.sleep(12)  # Longer than the interval at which refused deletions are repeated.
    assert path.exists()
    start.wait_for_exit()
    cluster.kill_nodes(NODE)
    cluster.start_nodes(*cluster.list_nodes("aggregator"))
    cluster.wait_until_healthy()
    workload.check_output(cluster.fetch_round(1))
