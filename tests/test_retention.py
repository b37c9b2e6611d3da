"""Deletion, full disks, interrupted readers, and resource use over many rounds."""

import contextlib
import os
import signal
from functools import partial

import pytest

from tests.support.command import EXIT_REFUSED, EXIT_UNAVAILABLE, EXIT_USAGE, wait_until
from tests.support.connections import create_tls_context, get_node_address, open_connection
from tests.support.resources import get_resident_bytes, list_descriptors, list_files
from tests.support.workload import Workload

SLICE_COUNT = 32
# A slice's file has a header and is padded to whole pages.
FILE_OVERHEAD_BYTES = 8192


def get_disk_bytes(cluster, role):
    return sum(
        sum(list_files(cluster.get_data_directory(node)).values()) for node in cluster.list_nodes(role)
    )


def get_metadata_bytes(cluster):
    return sum(sum(list_files(path).values()) for path in cluster.directory.glob("nodes/*/data/metadata"))


def start_slow_fetch(cluster, workload, round_number, download_seconds=10):
    """Returns a `fetch` that has received part of the round, and its output path."""
    output_path = cluster.get_output_path()
    options = {"max_rate": workload.get_rate(download_seconds), "progress_interval": "50ms"}
    fetch = cluster.start_command("fetch", output_path, site=1, round=round_number, **options)
    wait_until(
        lambda: max((line.get("bytes_received", 0) for line in fetch.get_lines()), default=0),
        "partial download",
        lambda byte_count: byte_count > workload.update_bytes / 4,
    )
    assert list_files(output_path.parent)
    return fetch, output_path


def wait_for_deletion(cluster, round_number):
    wait_until(lambda: cluster.show_round(round_number)["is_deleted"], f"deletion of round {round_number}")


@pytest.mark.parametrize("element_count", [100_003, 2_000_000])
def test_only_kept_and_pinned_rounds_remain(start_cluster, tmp_path, element_count):
    workload = Workload(tmp_path, range(1, 5), element_count)
    cluster = start_cluster(workload.model_path, workload.sites, keep_rounds=2, slices=SLICE_COUNT)

    def has_small_metadata():
        """Allows a page for each of six records, the head, the configuration and the actions."""
        directories = [
            cluster.get_data_directory(node) / "metadata" for node in cluster.list_nodes("aggregator")
        ]
        try:
            sizes = [[path.stat().st_size for path in directory.iterdir()] for directory in directories]
        except FileNotFoundError:  # A temporary file was renamed.
            return False
        return all(
            len(file_sizes) <= 9 and max(file_sizes) <= 4096 and sum(file_sizes) <= 29_200
            for file_sizes in sizes
        )

    def wait_for_three_copies(round_count):
        copy_bytes = workload.update_bytes + SLICE_COUNT * FILE_OVERHEAD_BYTES

        def is_expected(sizes):
            total_bytes, metadata_bytes = sizes
            sum_bytes = (total_bytes - metadata_bytes) / (3 * round_count)
            return workload.update_bytes <= sum_bytes <= copy_bytes and has_small_metadata()

        wait_until(
            lambda: (get_disk_bytes(cluster, "aggregator"), get_metadata_bytes(cluster)),
            f"three copies of {round_count} rounds",
            is_expected,
        )

    cluster.run_command("round", "pin", workload.run_round(cluster)).expect_success()
    for _ in range(5):
        cluster.run_round(workload.paths, workload.weights)
    for kept_round in (1, 5, 6):
        workload.check_output(cluster.fetch_round(kept_round))
    wait_for_three_copies(3)
    for deleted_round in (2, 3, 4):
        result = cluster.run_command("fetch", cluster.get_output_path(), round=deleted_round)
        assert result.expect_error(EXIT_REFUSED)["error"] == "expired"
    cluster.run_command("round", "unpin", 1).expect_success()
    wait_for_three_copies(2)


def test_records_of_deleted_rounds_take_a_bounded_part_of_the_disk(start_cluster, workload):
    """1% of `disk_limit` holds 14 files of one page."""
    options = {"keep_rounds": 1, "disk_limit": "6MB", "aggregators": 2, "slices": 2}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    cluster.run_command("round", "pin", workload.run_round(cluster)).expect_success()
    for _ in range(20):
        cluster.run_command("model", "publish", workload.model_path).expect_success()
    for node in cluster.list_nodes("aggregator"):
        names = wait_until(
            partial(os.listdir, cluster.get_data_directory(node) / "metadata"),
            "records within 1% of disk_limit",
            lambda names: "round-21" in names and len(names) <= 14,
        )
        assert "round-1" in names and "round-2" not in names


def test_running_reader_keeps_its_round_and_its_output(start_cluster, tmp_path):
    """The download outlasts the 30 s for which one request keeps a round."""
    first, later = (Workload(tmp_path, [1, 2], element_count=8_000_000, seed=seed) for seed in (1, 2))
    cluster = start_cluster(first.model_path, first.sites, keep_rounds=1)
    fetch, output_path = start_slow_fetch(cluster, first, first.run_round(cluster), download_seconds=50)
    later.run_round(cluster)
    assert (
        cluster.run_command("fetch", output_path, site=2).expect_error(EXIT_USAGE)["error"] == "invalid_file"
    )
    fetch.wait_for_exit().expect_success()
    first.check_output(output_path)
    wait_for_deletion(cluster, 1)


@pytest.mark.parametrize("is_frozen", [False, True], ids=["slow", "frozen"])
def test_readers_expire_before_they_block_a_round(start_cluster, tmp_path, is_frozen):
    """Each disk holds three results, so the fourth round needs the space of the first."""
    workload = Workload(tmp_path, [1, 2], element_count=4_000_000)
    options = {"aggregators": 2, "keep_rounds": 1, "disk_limit": int(3.5 * workload.update_bytes)}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    fetches = []
    for _ in range(5):
        options = {"round": workload.run_round(cluster), "max_rate": "20KB/s", "progress_interval": "50ms"}
        fetches.append(cluster.start_command("fetch", cluster.get_output_path(), site=1, **options))
        wait_until(
            fetches[-1].get_lines,
            "first bytes",
            lambda lines: any(line.get("bytes_received") for line in lines),
        )
        if is_frozen:
            fetches[-1].send_signal(signal.SIGSTOP)
    assert cluster.get_status()["opening_error"] is None
    for fetch in fetches[:2]:
        fetch.send_signal(signal.SIGCONT)
        assert fetch.wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "expired"
    assert is_frozen or not cluster.show_round(3)["is_deleted"]


@pytest.mark.parametrize("until_deleted", [False, True], ids=["short pause", "paused until the deletion"])
def test_paused_reader_gets_the_whole_round_or_an_error(start_cluster, tmp_path, until_deleted):
    first, later = (Workload(tmp_path, [1, 2], element_count=8_000_000, seed=seed) for seed in (1, 2))
    cluster = start_cluster(first.model_path, first.sites, keep_rounds=1)
    fetch, output_path = start_slow_fetch(cluster, first, first.run_round(cluster))
    fetch.send_signal(signal.SIGSTOP)
    assert not output_path.exists()
    for _ in range(3):
        later.run_round(cluster)
    if until_deleted:
        wait_for_deletion(cluster, 1)
    fetch.send_signal(signal.SIGCONT)
    result = fetch.wait_for_exit()
    if result.exit_code == 0:
        first.check_output(output_path)
    else:
        assert result.expect_error(EXIT_REFUSED, "round")["error"] == "expired"
        assert list(output_path.parent.iterdir()) == []


@pytest.mark.parametrize("resumed_round", [1, 2])
def test_killed_fetch_leaves_no_output_and_never_mixes_rounds(start_cluster, tmp_path, resumed_round):
    workloads = {seed: Workload(tmp_path, [1, 2], element_count=8_000_000, seed=seed) for seed in (1, 2)}
    cluster = start_cluster(workloads[1].model_path, [1, 2])
    for workload in workloads.values():
        workload.run_round(cluster)
    fetch, output_path = start_slow_fetch(cluster, workloads[1], 1)
    fetch.kill()
    assert not output_path.exists()
    partial_files = list_files(output_path.parent)
    written_bytes = sum(len(path.read_bytes().replace(b"\0", b"")) for path in partial_files)
    assert written_bytes > workloads[1].update_bytes / 8
    cluster.run_command("fetch", output_path, site=1, round=resumed_round).expect_success()
    workloads[resumed_round].check_output(output_path)
    assert list(output_path.parent.iterdir()) == [output_path]


def test_full_disk_refuses_a_new_round_and_deletes_nothing(start_cluster, tmp_path):
    workload = Workload(tmp_path, range(1, 5), element_count=2_000_000)
    cluster = start_cluster(
        workload.model_path, workload.sites, disk_limit="30MB", spool_limit="1GB", keep_rounds=100
    )
    committed_rounds = []
    while (opened := cluster.run_command("round", "open")).exit_code == 0:
        committed_rounds.append(opened.last_line["round"])
        workload.check_commit(
            cluster, committed_rounds[-1], workload.start_submits(cluster, committed_rounds[-1])
        )
        assert get_disk_bytes(cluster, "aggregator") <= 4 * 30_000_000
    assert opened.exit_code in (EXIT_REFUSED, EXIT_UNAVAILABLE)
    opened.expect_error(opened.exit_code, "disk", "round delete")
    assert len(committed_rounds) >= 2
    for round_number in committed_rounds:
        workload.check_output(cluster.fetch_round(round_number))
        cluster.run_command("round", "delete", round_number).expect_success()
    opened = wait_until(
        lambda: cluster.run_command("round", "open"), "free disk", lambda result: not result.exit_code
    )
    round_number = opened.last_line["round"]
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))


@pytest.mark.parametrize("element_count", [10_003, 100_003])
def test_round_opened_directly_after_a_commit_respects_the_disk_limit(start_cluster, tmp_path, element_count):
    """The limit has room for two rounds. With the smaller update, most of that is headers and padding."""
    workload = Workload(tmp_path, [1, 2], element_count)
    round_bytes = workload.update_bytes + SLICE_COUNT * FILE_OVERHEAD_BYTES
    disk_limit = int(2.5 * round_bytes)
    cluster = start_cluster(
        workload.model_path, [1, 2], aggregators=2, slices=SLICE_COUNT, disk_limit=disk_limit, keep_rounds=100
    )
    for _ in range(2):
        cluster.run_round(workload.paths, workload.weights)
    assert cluster.run_command("round", "open").last_line.get("error") == "disk_full"
    assert get_disk_bytes(cluster, "aggregator") <= 2 * disk_limit


@pytest.mark.parametrize("round_count", [100, pytest.param(600, marks=pytest.mark.large)])
def test_resources_level_off_over_many_rounds(start_cluster, workload, round_count):
    """Every second round is abandoned mid-upload, by a site whose connections stay open. Idle connections
    accumulate throughout, and the test closes none of them before its last measurement."""
    cluster = start_cluster(workload.model_path, workload.sites, keep_rounds=2)
    context = create_tls_context(cluster.get_profile(4))
    addresses = [get_node_address(cluster, node) for node in (cluster.get_leader(), "aggregator-0")]

    def run_rounds(idle_connections):
        for index in range(round_count // 4):
            for address in addresses:
                idle_connections.enter_context(open_connection(address, context if index % 2 else None))
            round_number = cluster.open_round([1, 2])
            submits = workload.start_submits(cluster, round_number, [1, 2], max_rate=workload.get_rate(5))
            submits[1].wait_for_bytes_sent(1)
            submits[1].send_signal(signal.SIGSTOP)
            cluster.run_command("round", "abort", round_number).expect_success()
            submits[2].kill()
            workload.run_round(cluster)
            submits[1].kill()

    def measure_resources():
        resources = {}
        for role in ("aggregator", "coordinator"):
            pids = [cluster.get_pid(node) for node in cluster.list_nodes(role)]
            resources[f"{role} descriptors"] = sum(len(list_descriptors(pid)) for pid in pids)
            resources[f"{role} resident bytes"] = sum(map(get_resident_bytes, pids))
            resources[f"{role} disk"] = get_disk_bytes(cluster, role)
        print(resources)
        return resources

    # A log is compacted in steps, so it gets a fixed allowance.
    allowances = {"aggregator descriptors": 5, "coordinator descriptors": 5, "coordinator disk": 3_000_000}
    with contextlib.ExitStack() as idle_connections:
        run_rounds(idle_connections)
        halfway = measure_resources()
        run_rounds(idle_connections)
        wait_until(
            measure_resources,
            f"return to the level of {halfway}",
            lambda final: all(
                final[name] <= 1.25 * halfway[name] + allowances.get(name, 0) for name in final
            ),
        )
