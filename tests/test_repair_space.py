"""Repairs on disks that cannot hold every lost copy."""

import re

import pytest

from tests.support.command import wait_until
from tests.support.workload import Workload

SLICE_COUNT = 12
ELEMENT_COUNT = 3_000_000
RESULT_BYTES = 4 * ELEMENT_COUNT + SLICE_COUNT * 8192


@pytest.fixture
def workload(tmp_path):
    return Workload(tmp_path / "updates", [1, 2], ELEMENT_COUNT)


def start_full_cluster(start_cluster, workload, disk_results, **options):
    """Commits 4 rounds on 3 aggregators, each of which has space for `disk_results` results."""
    options |= {"slices": SLICE_COUNT, "disk_limit": int(disk_results * RESULT_BYTES)}
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=3, **options)
    for _ in range(4):
        workload.run_round(cluster)
    return cluster


def wait_for_single_copies(cluster, expected_count):
    wait_until(
        lambda: cluster.get_status()["under_replicated_slice_count"],
        f"{expected_count} slices with one copy",
        lambda count: count == expected_count,
    )


def test_repairs_that_fill_a_disk_do_not_mark_it_as_failing(start_cluster, workload):
    cluster = start_full_cluster(start_cluster, workload, disk_results=3.4)
    cluster.kill_nodes("aggregator-0")

    def count_single_copies():
        status = cluster.get_status()
        assert "disk_failing" not in [node["state"] for node in status["nodes"]]
        return status["under_replicated_slice_count"]

    # 32 copies are lost, and each survivor has space for 8.
    wait_until(count_single_copies, "full disks", lambda count: count == 16)
    for round_number in range(1, 5):
        workload.check_output(cluster.fetch_round(round_number))


def test_repairs_of_expiring_rounds_leave_space_for_the_next_round(start_cluster, workload):
    cluster = start_full_cluster(start_cluster, workload, disk_results=4.2, keep_rounds=4)
    cluster.kill_nodes("aggregator-0")
    # 32 copies are lost. Each survivor has space for 18, of which the next round needs 12.
    wait_for_single_copies(cluster, 20)
    cluster.run_command("round", "pin", 1).expect_success()
    wait_for_single_copies(cluster, 12)
    cluster.run_command("round", "unpin", 1).expect_success()
    cluster.start_nodes("aggregator-0")
    cluster.wait_until_healthy()
    workload.run_round(cluster)


@pytest.mark.parametrize(
    ("slice_count", "element_count", "keep_rounds", "disk_limit"),
    [(48, 3_000_000, 3, "52MB"), (512, 512 * 16384, 4, "165MB")],
    ids=["hot", "cold"],
)
def test_repairs_that_do_not_fit_block_no_repair_of_a_pinned_round(
    start_cluster, tmp_path, slice_count, element_count, keep_rounds, disk_limit
):
    workload = Workload(tmp_path / "updates", [1, 2], element_count)
    options = {"slices": slice_count, "keep_rounds": keep_rounds, "disk_limit": disk_limit}
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=3, **options)
    cluster.run_command("round", "pin", workload.run_round(cluster)).expect_success()
    for _ in range(3):
        cluster.run_round(workload.paths)
    cluster.wait_until_healthy()
    cluster.kill_nodes("aggregator-0")
    directory = cluster.get_data_directory("aggregator-1")
    wait_until(
        lambda: len([*directory.glob("cold/0/1/*"), *directory.glob("sums/round-1-*")]),
        "repair of the pinned round",
        lambda file_count: file_count == slice_count,
        timeout_seconds=90,
    )
    cluster.kill_nodes("aggregator-2")
    workload.check_output(cluster.fetch_round(1))


@pytest.mark.parametrize("is_cold", [False, True], ids=["latest round", "cold round"])
def test_surplus_copies_give_their_space_to_the_next_round(start_cluster, workload, is_cold):
    slice_count, round_count, disk_results = (513, 4, 2.3) if is_cold else (SLICE_COUNT, 1, 1.53)
    disk_limit = int(disk_results * (4 * ELEMENT_COUNT + slice_count * 8192))
    options = {"coordinators": 1, "aggregators": 3, "slices": slice_count, "disk_limit": "1GB"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    for _ in range(round_count):
        cluster.run_round(workload.paths, workload.weights)
    if is_cold:
        wait_until(lambda: list(cluster.directory.glob("nodes/*/data/cold/0/1/*")), "cold round")
        for round_number in (2, 3):
            cluster.run_command("round", "delete", round_number).expect_success()
    aggregators = cluster.list_nodes("aggregator")
    cluster.kill_nodes(*aggregators)
    for path in cluster.directory.glob("nodes/aggregator-*/config.toml"):
        path.write_text(re.sub("disk_limit = .*", f'disk_limit = "{disk_limit}B"', path.read_text()))
    cluster.start_nodes(*aggregators[1:])
    wait_until(lambda: cluster.get_status()["nodes"][0]["state"] == "down", "timeout of aggregator-0")
    wait_for_single_copies(cluster, 0)

    cluster.start_nodes("aggregator-0")
    wait_until(
        lambda: len(
            [
                *cluster.directory.glob("nodes/*/data/sums/*"),
                *cluster.directory.glob("nodes/*/data/cold/*/*/*"),
            ]
        ),
        "two copies of each slice",
        lambda file_count: file_count == 2 * slice_count * (1 + is_cold),
        timeout_seconds=60,
    )
    cluster.wait_until_healthy()
    workload.run_round(cluster)
    cluster.wipe_disk("aggregator-1")
    workload.check_output(cluster.fetch_round(1))


@pytest.mark.parametrize("is_cold", [False, True], ids=["hot rounds", "cold rounds"])
def test_round_opens_after_an_aggregator_returns_with_an_empty_disk(start_cluster, workload, is_cold):
    """The repairs leave each survivor a fifth of a result, and the next round needs half of one."""
    slice_count, round_count = (513, 6) if is_cold else (SLICE_COUNT, 2)
    disk_limit = int((round_count + 0.2) * (4 * ELEMENT_COUNT + slice_count * 8192))
    options = {"coordinators": 1, "aggregators": 3, "slices": slice_count, "disk_limit": disk_limit}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    for _ in range(round_count):
        cluster.run_round(workload.paths, workload.weights)
    cluster.wipe_disk("aggregator-0")
    wait_until(lambda: cluster.get_status()["nodes"][0]["state"] == "down", "timeout of aggregator-0")
    wait_for_single_copies(cluster, 0)

    cluster.start_nodes("aggregator-0")
    wait_until(
        lambda: cluster.run_command("round", "open"),
        "space for a round",
        lambda result: result.exit_code == 0,
        timeout_seconds=60,
    )
    workload.check_commit(cluster, round_count + 1, workload.start_submits(cluster, round_count + 1))
    wait_for_single_copies(cluster, 0)
    cluster.wipe_disk("aggregator-1")
    for round_number in range(1, round_count + 1):
        workload.check_output(cluster.fetch_round(round_number))
