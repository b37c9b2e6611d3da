"""Aggregators with a `--disk-limit`: where slices go, when rounds are refused, and what resolves that."""

import shutil
import signal

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, run_shardfold, wait_until
from tests.support.monitor import fetch_metrics
from tests.support.resources import list_files
from tests.support.workload import Workload

SLICE_COUNT = 12
ELEMENT_COUNT = 120_000
FILE_OVERHEAD_BYTES = 8192
RESULT_BYTES = 4 * ELEMENT_COUNT + SLICE_COUNT * FILE_OVERHEAD_BYTES
# Enough for an aggregator's `metadata/`, and not for one more slice.
METADATA_BYTES = 32768


@pytest.fixture
def workload(tmp_path):
    return Workload(tmp_path / "updates", [1, 2], ELEMENT_COUNT)


def measure_stored_bytes(cluster, node):
    return sum(list_files(cluster.get_data_directory(node)).values())


def run_rounds_until_full(cluster, workload, expected_count):
    for remaining_count in range(expected_count, -1, -1):
        wait_until(
            lambda: cluster.get_status()["rounds_until_disk_full"],
            f"space for {remaining_count} rounds",
            lambda count, expected=remaining_count: count == expected,
        )
        if remaining_count:
            workload.run_round(cluster)


def test_added_nodes_resolve_full_disks(start_cluster, workload):
    disk_limit = RESULT_BYTES + METADATA_BYTES
    cluster = start_cluster(workload.model_path, workload.sites, slices=SLICE_COUNT, disk_limit=disk_limit)
    run_rounds_until_full(cluster, workload, expected_count=2)
    cluster.run_command("round", "open").expect_error(EXIT_REFUSED, "two failure domains", "node add")
    status = cluster.get_status()
    assert (status["health"], status["opening_error"]["code"]) == ("degraded", "disk_full")
    wait_until(
        lambda: fetch_metrics(cluster, cluster.get_leader()).get("shardfold_cluster_can_open_round") == 0,
        "metric of the refusal",
    )

    run_shardfold("node", "add", cluster.directory).expect_success()
    assert "a new failure domain" in cluster.get_status()["opening_error"]["message"]
    run_shardfold("node", "add", cluster.directory).expect_success()
    run_rounds_until_full(cluster, workload, expected_count=1)
    assert max(measure_stored_bytes(cluster, node) for node in cluster.list_nodes("aggregator")) <= disk_limit


def test_one_full_disk_blocks_no_round(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, slices=SLICE_COUNT)
    run_shardfold("node", "add", cluster.directory, "--disk-limit", RESULT_BYTES).expect_success()
    for _ in range(4):
        workload.run_round(cluster)
    assert 0 < measure_stored_bytes(cluster, "aggregator-2") <= RESULT_BYTES
    cluster.wait_until_healthy()


def test_lone_aggregator_of_a_failure_domain_stays_within_its_limit(start_cluster, workload):
    disk_limit = int(2.9 * RESULT_BYTES)
    options = {"aggregators": 4, "aggregators_per_domain": 3, "slices": SLICE_COUNT, "disk_limit": disk_limit}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    run_rounds_until_full(cluster, workload, expected_count=2)
    assert cluster.run_command("round", "open").expect_error(EXIT_REFUSED)["error"] == "disk_full"
    assert measure_stored_bytes(cluster, "aggregator-3") <= disk_limit

    run_shardfold("node", "add", cluster.directory).expect_success()
    workload.run_round(cluster)
    assert measure_stored_bytes(cluster, "aggregator-3") <= disk_limit


@pytest.mark.parametrize("disk_limit", ["15MB", "18MB"])
def test_rounds_with_many_checkpoints_commit_on_nearly_full_disks(start_cluster, tmp_path, disk_limit):
    workload = Workload(tmp_path / "updates", range(1, 13), element_count=2_000_000)
    cluster = start_cluster(
        workload.model_path, workload.sites, disk_limit=disk_limit, aggregators_per_domain=2
    )
    for pass_size in (2, 1, 2):
        round_number = workload.run_round(cluster, pass_size=pass_size)
        cluster.run_command("round", "delete", round_number).expect_success()


def test_repairs_leave_space_for_the_slices_of_a_lost_aggregator(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", range(1, 13), element_count=2_000_000)
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, disk_limit="33MB")
    for _ in range(3):
        cluster.run_round({site: workload.paths[site] for site in (1, 2)})
    round_number = cluster.open_round(pass_size=1)
    cluster.signal_node("aggregator-1", signal.SIGSTOP)
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))


def test_round_aborts_at_its_deadline_if_a_lost_aggregators_slices_fit_nowhere(start_cluster, workload):
    options = {"slices": SLICE_COUNT, "disk_limit": RESULT_BYTES // 2 + METADATA_BYTES, "site_timeout": "1s"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    round_number = cluster.open_round(deadline="15s")
    cluster.kill_nodes("aggregator-1")
    for submit in workload.start_submits(cluster, round_number).values():
        submit.wait_for_exit().expect_error(EXIT_ABORTED, "disk space")
    cluster.start_nodes("aggregator-1")
    cluster.wait_until_healthy()
    workload.run_round(cluster)


def test_rounds_until_disk_full_counts_a_shared_file_system_once(cluster, workload):
    workload.run_round(cluster)
    round_count = wait_until(lambda: cluster.get_status()["rounds_until_disk_full"], "count of rounds")
    # Four aggregators share the file system. The factor allows for the files of parallel tests.
    assert round_count < 2 * shutil.disk_usage(cluster.directory).free / (2 * workload.update_bytes)


@pytest.mark.parametrize(("disk_results", "is_admitted"), [(3.5, False), (4.2, True)])
def test_admission_counts_the_copies_of_an_optimizers_base(
    start_cluster, tmp_path, disk_results, is_admitted
):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=2_500_000)
    # Without third copies, and with space for a round without an optimizer, the base stays on the first two.
    options = {"aggregators": 2, "coordinators": 1, "disk_limit": int(7.3 * workload.update_bytes)}
    cluster = start_cluster(workload.model_path, workload.sites, copies=2, **options)
    base = cluster.run_command("model", "publish", workload.model_path).expect_success()["round"]
    base = cluster.run_round(workload.paths, base=base, optimizer="adam")
    for _ in range(2):
        cluster.run_round(workload.paths, optimizer="none")
    for _ in range(2):
        disk_limit = int(disk_results * workload.update_bytes)
        cluster.run_command("node", "add", cluster.directory, disk_limit=disk_limit).expect_success()
    if is_admitted:
        cluster.run_round(workload.paths, base=base, optimizer="adam")
    else:
        opening = cluster.run_command("round", "open", base=base, optimizer="adam")
        assert opening.expect_error(EXIT_REFUSED)["error"] == "disk_full"


def test_optimizer_round_commits_on_added_disks_with_third_copies(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=2_500_000)
    options = {"aggregators": 2, "coordinators": 1, "disk_limit": int(6.3 * workload.update_bytes)}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    base = cluster.run_round(
        workload.paths, base=cluster.publish_models(workload.model_path, 1), optimizer="adam"
    )
    for _ in range(2):
        cluster.run_round(workload.paths, optimizer="none")
    for _ in range(2):
        disk_limit = int(6.2 * workload.update_bytes)
        cluster.run_command("node", "add", cluster.directory, disk_limit=disk_limit).expect_success()
    cluster.run_round(workload.paths, base=base, optimizer="adam")


def test_small_slices_are_not_charged_like_frozen_ones(start_cluster, tmp_path):
    path = tmp_path / "model.safetensors"
    save_file({"adapter": np.ones(100_000, np.float32), "base": np.ones(5_000_000, np.float32)}, path)
    cluster = start_cluster(path, [1, 2], aggregators=2, coordinators=1, disk_limit="25MB")
    cluster.run_command("model", "publish", path, freeze="base", slices=64).expect_success()


@pytest.mark.parametrize(("disk_limit", "is_aggregator_lost"), [("12MB", False), ("15MB", True)])
def test_frozen_slices_are_placed_by_their_sizes(start_cluster, tmp_path, disk_limit, is_aggregator_lost):
    """Two copies take 41.8 MB, and no disk holds the frozen tensor."""
    path, generator = tmp_path / "model.safetensors", np.random.default_rng(0)
    tensors = {"adapter": np.ones(100_000, np.float32), "base": generator.random(5_000_000, np.float32)}
    save_file(tensors, path)
    cluster = start_cluster(path, [1, 2], aggregators=4, coordinators=1, disk_limit=disk_limit)
    publish = cluster.start_command("model", "publish", path, freeze="base", max_rate="5MB/s")
    if is_aggregator_lost:
        publish.wait_for_bytes_sent(5_000_000)
        cluster.kill_nodes("aggregator-1")
    publish.wait_for_exit().expect_success()
    assert np.array_equal(load_file(cluster.fetch_round(1, suffix=".safetensors"))["base"], tensors["base"])


def test_frozen_publish_that_exceeds_the_disks_is_refused(start_cluster, tmp_path):
    path = tmp_path / "model.safetensors"
    save_file({"adapter": np.ones(100_000, np.float32), "base": np.ones(5_000_000, np.float32)}, path)
    cluster = start_cluster(path, [1, 2], aggregators=4, coordinators=1, disk_limit="10MB")
    assert cluster.run_command("model", "publish", path, freeze="base").last_line["error"] == "disk_full"


def test_downloads_leave_the_disk_space_of_the_next_round(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=10_000_000)
    options = {"aggregators": 2, "coordinators": 1, "slices": 8, "disk_limit": 80_440_000}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    # The round outlasts an aggregator's interval of measurements.
    submits = workload.start_submits(cluster, cluster.open_round(), max_rate=workload.get_rate(2))
    workload.check_commit(cluster, 1, submits)
    for site in workload.sites:
        fetch = cluster.start_command("fetch", cluster.get_output_path(), site=site, max_rate="100kB/s")
        wait_until(lambda fetch=fetch: len(fetch.get_lines()) > 4, "progress of the download")
    workload.run_round(cluster)
    for node in cluster.list_nodes("aggregator"):
        assert "cannot store a sum" not in cluster.get_data_directory(node).with_name("log").read_text()


def test_two_restarts_abort_no_round_that_fits(start_cluster, tmp_path):
    """The restarts exclude one of two aggregators, and the other has no space for all its slices."""
    workload = Workload(tmp_path / "updates", range(1, 7), element_count=1_000_003)
    options = {"aggregators": 2, "coordinators": 1, "slices": 8, "site_timeout": "10s"}
    cluster = start_cluster(
        workload.model_path, workload.sites, max_ingress="600kB/s", disk_limit="15MB", **options
    )
    round_number = cluster.open_round(pass_size=1, cutoff="15s", deadline="16s")
    submits = workload.start_submits(cluster, round_number)
    cluster.wait_for_offers(round_number, submits)
    for _ in range(2):
        cluster.kill_nodes("aggregator-0")
        cluster.start_nodes("aggregator-0")
        wait_until(lambda: cluster.get_status()["nodes"][0]["state"] == "up", "report of aggregator-0")
    workload.check_commit(cluster, round_number, submits)


def test_optimizer_round_opens_after_other_slices_have_returned_to_an_aggregator(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=500_000)
    options = {"aggregators": 4, "coordinators": 1, "slices": 20, "keep_rounds": 1, "disk_limit": "8MB"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    base = cluster.run_command("model", "publish", workload.model_path).expect_success()["round"]
    base = cluster.run_round(workload.paths, base=base, optimizer="adam")

    def wait_for_slices(slice_count):
        wait_until(
            lambda: {node["name"]: node["slice_count"] for node in cluster.get_status()["nodes"]},
            f"{slice_count} slices on aggregator-1",
            lambda counts: counts["aggregator-1"] == slice_count,
        )

    round_number = cluster.open_round(base=base, optimizer="none")
    cluster.kill_nodes("aggregator-1")
    wait_for_slices(0)
    cluster.start_nodes("aggregator-1")
    wait_for_slices(5)
    cluster.run_command("round", "abort", round_number).expect_success()
    # An opening is refused until the third copies that the outage has caused are deleted.
    opening = wait_until(
        lambda: cluster.run_command("round", "open", base=base, optimizer="adam"),
        "opening",
        lambda result: result.last_line.get("error") != "disk_full",
        timeout_seconds=60,
    )
    round_number = opening.expect_success()["round"]
    for submit in workload.start_submits(cluster, round_number, base=base).values():
        submit.wait_for_exit().expect_success()
    assert cluster.wait_for_commit(round_number)["accepted"] == workload.sites
