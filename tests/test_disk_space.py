"""If the kept rounds fit in two copies beside the next round, it opens, and repairs and drains finish."""

import os
import signal
import time

import pytest

from tests.faults.stored_sums import count_copies
from tests.support.command import EXIT_REFUSED, wait_until
from tests.support.disk_images import DiskImages, can_mount_images
from tests.support.models import save_random_tensors
from tests.support.workload import Workload

REPAIR_TIMEOUT_SECONDS = 120


@pytest.fixture
def model_path(tmp_path):
    return save_random_tensors(tmp_path / "model.safetensors", weight=250_000)


def replace_aggregator(cluster, node, disk_limit):
    cluster.run_command("node", "add", cluster.directory, disk_limit=disk_limit).expect_success()
    cluster.run_command(
        "node", "drain", node, wait=True, timeout_seconds=REPAIR_TIMEOUT_SECONDS
    ).expect_success()
    cluster.run_command("node", "remove", node).expect_success()
    cluster.kill_nodes(node)


@pytest.mark.parametrize("copy_count", [2, 3])
def test_rounds_continue_after_a_replacement_on_nearly_full_disks(start_cluster, model_path, copy_count):
    options = {"aggregators": 3, "slices": 12, "disk_limit": "12MB", "keep_rounds": 12, "copies": copy_count}
    cluster = start_cluster(model_path, [1], coordinators=1, **options)
    cluster.publish_models(model_path, 14)
    replace_aggregator(cluster, "aggregator-0", "12MB")
    cluster.publish_models(model_path, 14)


@pytest.mark.parametrize("copy_count", [2, 3])
@pytest.mark.parametrize("slice_count", [12, 348], ids=["hot rounds", "cold rounds"])
def test_one_added_aggregator_gives_all_its_space_to_full_disks(
    start_cluster, model_path, slice_count, copy_count
):
    """Each disk has space for 6.4 results, so two hold 6 rounds and three hold 9."""
    disk_limit = int(6.4 * (1_000_000 + slice_count * 8192))
    options = {"aggregators": 2, "slices": slice_count, "disk_limit": disk_limit, "copies": copy_count}
    cluster = start_cluster(model_path, [1], coordinators=1, **options)
    cluster.publish_models(model_path, 6)
    cluster.run_command("model", "publish", model_path).expect_error(EXIT_REFUSED, "bytes of disk")
    cluster.run_command("node", "add", cluster.directory, disk_limit=disk_limit).expect_success()
    wait_until(cluster.get_status, "space for 3 rounds", lambda status: status["rounds_until_disk_full"] == 3)
    cluster.publish_models(model_path, 3)
    cluster.run_command("model", "publish", model_path).expect_error(EXIT_REFUSED, "bytes of disk")
    assert min(count_copies(cluster).values()) == 2


def test_repairs_leave_space_for_the_usual_round(start_cluster, tmp_path):
    """There is no schedule. Three disks hold all repairs or the next round, but not both."""
    workload = Workload(tmp_path / "updates", [1, 2], 250_000)
    options = {"aggregators": 4, "slices": 12, "disk_limit": "14MB", "keep_rounds": 6, "copies": 2}
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, **options)
    base = cluster.publish_models(workload.model_path, 1)

    def run_round(base):
        return cluster.run_round(workload.paths, allow_unchanged=True, base=base, optimizer="adam")

    for _ in range(7):
        base = run_round(base)
    cluster.wipe_disk("aggregator-0")
    wait_until(
        cluster.get_status, "repairs", lambda status: 0 < (status["under_replicated_slice_count"] or 0) <= 90
    )
    cluster.run_command(
        "node", "remove", "aggregator-0", timeout_seconds=REPAIR_TIMEOUT_SECONDS
    ).expect_success()
    assert cluster.get_status()["opening_error"] is None
    run_round(base)


def test_cluster_is_degraded_if_only_a_round_without_its_optimizer_fits(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], 250_000)
    cluster = start_cluster(
        workload.model_path, workload.sites, coordinators=1, aggregators=2, slices=4, disk_limit="6MB"
    )
    base = cluster.publish_models(workload.model_path, 1)
    cluster.run_round(workload.paths, allow_unchanged=True, base=base, optimizer="adam")
    status = wait_until(cluster.get_status, "refusal", lambda status: status["opening_error"])
    assert (status["health"], status["opening_error"]["code"]) == ("degraded", "disk_full")
    workload.run_round(cluster, optimizer="none")


@pytest.mark.parametrize("is_drained", [False, True], ids=["lost", "drained"])
def test_third_copies_of_large_rounds_give_their_space_to_repairs(start_cluster, tmp_path, is_drained):
    """The next round is small, so its reserve is less than one slice of the earlier rounds."""
    model_path = save_random_tensors(tmp_path / "model.safetensors", adapter=2000, base=3_000_000)
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=6, slices=6, disk_limit="45MB")
    cluster.publish_models(model_path, 7)
    cluster.publish_models(model_path, 1, freeze="base", slices=6)
    cluster.publish_models(save_random_tensors(tmp_path / "adapter.safetensors", adapter=2000), 1)

    def count_free_bytes():
        return max(
            node["resources"]["disk_available_bytes"]
            for node in cluster.get_status()["nodes"]
            if node["resources"]
        )

    wait_until(count_free_bytes, "full disks", lambda byte_count: byte_count < 4_000_000)
    *remaining, lost = cluster.list_nodes("aggregator")
    if is_drained:
        cluster.run_command("node", "drain", lost).expect_success()
    else:
        cluster.wipe_disk(lost)
    wait_until(
        lambda: min(count_copies(cluster, remaining).values()) >= 2, "repairs", bool, REPAIR_TIMEOUT_SECONDS
    )


def test_third_copies_give_their_space_to_a_publish_of_many_more_slices(start_cluster, model_path, tmp_path):
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=3, slices=6, disk_limit="25MB")
    cluster.publish_models(model_path, 20)
    cluster.wait_for_third_copies()
    large_path = save_random_tensors(tmp_path / "large.safetensors", weight=2_500_000)
    cluster.publish_models(large_path, 1, new_layout=True, slices=384)


def test_disks_hold_as_many_rounds_after_a_replacement(start_cluster, model_path):
    """Each disk has space for 20.4 results, so three hold 30 rounds."""
    disk_limit = int(20.4 * (1_000_000 + 12 * 8192))
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=3, slices=12, disk_limit=disk_limit)
    cluster.publish_models(model_path, 16)
    cluster.wait_for_third_copies()
    replace_aggregator(cluster, "aggregator-0", disk_limit)
    cluster.publish_models(model_path, 14)


def test_refused_publish_with_files_deletes_no_third_copy(start_cluster, model_path, tmp_path):
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=3, disk_limit="12MB")
    cluster.publish_models(model_path, 3)
    cluster.wait_for_third_copies()
    paths = set(cluster.directory.glob("nodes/aggregator-*/data/sums/*"))
    large_path = save_random_tensors(tmp_path / "large.safetensors", weight=6_000_000)
    (tmp_path / "config.json").write_text("{}")
    result = cluster.run_command(
        "model", "publish", large_path, new_layout=True, files=tmp_path / "config.json"
    )
    assert result.expect_error(EXIT_REFUSED)["error"] == "disk_full"
    assert cluster.wait_for_third_copies()["tolerated_failure_count"] == 2
    assert set(cluster.directory.glob("nodes/aggregator-*/data/sums/*")) == paths


def test_drain_is_refused_while_the_live_round_needs_the_disk(start_cluster, tmp_path):
    """The round fits on three disks, and not on two."""
    workload = Workload(tmp_path / "updates", [1, 2], 1_000_000)
    options = {"coordinators": 1, "aggregators": 3, "slices": 12, "disk_limit": "3500kB"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    round_number = cluster.open_round()
    cluster.run_command("node", "drain", "aggregator-2").expect_error(EXIT_REFUSED, "round 1", "node add")
    cluster.run_command("node", "add", cluster.directory).expect_success()
    cluster.wait_until_healthy()
    cluster.run_command("node", "drain", "aggregator-2").expect_success()
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))


@pytest.fixture
def shared_image():
    """Returns a function that moves the aggregators to one file system of 256 MiB, and returns its path."""
    if not can_mount_images():
        pytest.skip("needs loop devices and the right to create a mount namespace")
    all_images = []

    def move_aggregators(cluster):
        all_images.append(images := DiskImages(cluster))
        first, *others = cluster.list_nodes("aggregator")
        images.move_to_images(first)
        cluster.kill_nodes(*others)
        for node in others:
            images.bind_directory(first, node)
        images.start_nodes(first, *others)
        wait_until(cluster.get_status, "reports", lambda status: status["under_replicated_slice_count"] == 0)
        return images.get_mount_point(first)

    yield move_aggregators
    for images in all_images:
        images.close()


def test_round_is_refused_if_it_exceeds_a_shared_file_system(start_cluster, tmp_path, shared_image):
    """Either copy of 160 MB fits, but not both."""
    model_path = tmp_path / "model.f32"
    with model_path.open("wb") as file:
        file.truncate(160_000_000)
    cluster = start_cluster(model_path, [1, 2], coordinators=1, aggregators=4)
    shared_image(cluster)
    assert cluster.run_command("round", "open").expect_error(EXIT_REFUSED)["error"] == "disk_full"


def test_slices_may_exceed_an_even_share_of_a_shared_file_system(start_cluster, tmp_path, shared_image):
    """Each of the 16 aggregators has a share of 14 MB, and each of the two slices 20 MB."""
    model_path = save_random_tensors(tmp_path / "model.safetensors", weight=10_000_000)
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=16, slices=2)
    shared_image(cluster)
    cluster.publish_models(model_path, 1)


def test_round_that_nearly_fills_a_shared_file_system_outlasts_a_pause(start_cluster, tmp_path, shared_image):
    """The running aggregator writes its slices meanwhile, so the other needs most of the free space."""
    workload = Workload(tmp_path / "updates", [1, 2], 5_000_000)
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    mount_point = shared_image(cluster)
    statistics = os.statvfs(mount_point)
    usable_bytes = (statistics.f_bavail - statistics.f_blocks // 20) * statistics.f_frsize
    with (mount_point / "filler").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, usable_bytes - int(2.3 * workload.update_bytes))
    round_number = cluster.open_round()
    cluster.signal_node("aggregator-1", signal.SIGSTOP)
    submits = workload.start_submits(cluster, round_number)
    wait_until(lambda: list(mount_point.glob("sums/*")), "sealed sum")
    wait_until(cluster.get_status, "timeout", lambda status: status["nodes"][1]["state"] == "down")
    cluster.signal_node("aggregator-1", signal.SIGCONT)
    workload.check_commit(cluster, round_number, submits)


def test_spools_leave_the_reserve_of_a_shared_file_system(start_cluster, tmp_path, shared_image):
    """The updates that wait for the first site are larger than the file system."""
    workload = Workload(tmp_path / "updates", range(1, 41), 2_000_000)
    cluster = start_cluster(
        workload.model_path, workload.sites, coordinators=1, aggregators=16, spool_policy="all"
    )
    mount_point = shared_image(cluster)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [1], max_rate=workload.get_rate(10))
    submits |= workload.start_submits(cluster, round_number, workload.sites[1:])
    free_sizes = []
    while any(submit.is_running() for submit in submits.values()):
        statistics = os.statvfs(mount_point)
        free_sizes.append(statistics.f_bavail * statistics.f_frsize)
        time.sleep(0.005)
    workload.check_commit(cluster, round_number, submits)
    assert min(free_sizes) > 5_000_000
