"""Old rounds leave every node's memory, and can still be read, changed, repaired and drained."""

import errno
import shutil
import subprocess
import time

import pytest

from tests.support.command import EXIT_REFUSED, EXIT_USAGE, FAILPOINTS_BINARY, wait_until
from tests.support.disk_errors import DiskErrors
from tests.support.disks import flip_bit
from tests.support.resources import find_paths, get_resident_bytes
from tests.support.workload import Workload

# With this many slices, at most 4 kept rounds are hot.
SLICE_COUNT = 350
ROUND_COUNT = 7
MEMORY_LIMIT_BYTES = 64_000_000


def run_rounds(cluster, workload, round_numbers):
    """Like `Cluster.run_round`, without its polling and its record of each process."""

    def start_command(site, *arguments):
        command = [cluster.binary, *map(str, arguments), "--json", "--profile", cluster.get_profile(site)]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL)

    for round_number in round_numbers:
        assert start_command(None, "round", "open").wait() == 0
        paths = workload.paths.items()
        submits = [start_command(site, "submit", path, "--round", round_number) for site, path in paths]
        assert [submit.wait() for submit in submits] == [0, 0]


def list_cold_files(cluster, round_number, slice_index="*"):
    return sorted(find_paths(cluster.directory, f"nodes/*/data/cold/*/{round_number}/{slice_index}-*"))


def wait_for_cold_copies(cluster, round_number, copy_count):
    wait_until(
        lambda: len(list_cold_files(cluster, round_number)),
        f"{copy_count} cold copies of round {round_number}",
        lambda file_count: file_count == copy_count * SLICE_COUNT,
    )


def check_rounds(cluster, workloads):
    for round_number, workload in workloads.items():
        workload.check_output(cluster.fetch_round(round_number, site=1))


@pytest.fixture
def workloads(tmp_path):
    return {seed: Workload(tmp_path, [1, 2], 10_003, seed) for seed in range(1, ROUND_COUNT + 1)}


@pytest.fixture
def cluster(start_cluster, workloads):
    """Rounds 1 to 4 are cold."""
    options = {"slices": SLICE_COUNT, "disk_limit": "1GB", "copies": 2}
    cluster = start_cluster(workloads[1].model_path, [1, 2, 3], **options)
    for workload in workloads.values():
        cluster.run_round(workload.paths, workload.weights)
    for round_number in range(1, 5):
        wait_for_cold_copies(cluster, round_number, 2)
    return cluster


def test_cold_rounds_survive_the_replacement_of_every_aggregator_disk(cluster, workloads):
    for node in cluster.list_nodes("aggregator")[:3]:
        cluster.wipe_disk(node)
        cluster.start_nodes(node)
        cluster.wait_until_healthy()
    leader = cluster.get_leader()
    cluster.run_command("node", "drain", "aggregator-3").expect_success()
    cluster.kill_nodes(leader)
    cluster.run_command("node", "drain", "aggregator-3", "--wait").expect_success()
    cluster.run_command("node", "remove", "aggregator-3").expect_success()
    cluster.kill_nodes("aggregator-3", "aggregator-0")
    paths = {round_number: cluster.get_output_path() for round_number in workloads}
    fetches = [cluster.start_command("fetch", path, site=1, round=number) for number, path in paths.items()]
    for fetch, (round_number, path) in zip(fetches, paths.items(), strict=True):
        fetch.wait_for_exit().expect_success()
        workloads[round_number].check_output(path)


def test_damaged_cold_copy_is_repaired_and_a_lost_slice_is_reported(cluster, workloads):
    damaged_path = list_cold_files(cluster, 4, 5)[0]
    flip_bit(damaged_path, 4096)
    last_path, deleted_path = list_cold_files(cluster, 2, 9)
    last_holder = last_path.parents[4].name
    cluster.kill_nodes(*cluster.list_nodes("aggregator"))
    deleted_path.unlink()
    cluster.start_nodes(*(node for node in cluster.list_nodes("aggregator") if node != last_holder))
    wait_until(
        cluster.get_status,
        "warning about round 2",
        lambda status: not status["healthy"] and "of round 2" in str(status["warnings"]),
    )
    cluster.run_command("node", "remove", last_holder).expect_error(EXIT_REFUSED, "last copy")
    cluster.start_nodes(last_holder)
    wait_until(lambda: not damaged_path.exists(), "deletion of the damaged copy")
    wait_until(lambda: len(list_cold_files(cluster, 4, 5)) >= 2, "repair of the damaged copy")
    wait_until(lambda: len(list_cold_files(cluster, 2, 9)) >= 2, "repair of the deleted copy")
    cluster.wait_until_healthy()
    check_rounds(cluster, workloads)


def test_cold_round_can_be_shown_pinned_deleted_and_expired(cluster, workloads):
    assert cluster.show_round(1)["accepted"] == [1, 2]
    workloads[1].start_submit(cluster, 1, 1).wait_for_exit().expect_success()
    assert cluster.submit_update(3, workloads[1].model_path, 1).last_line["error"] == "not_invited"
    assert cluster.run_command("round", "pin", 1).expect_success()["is_pinned"]
    cluster.run_command("round", "delete", 1).expect_error(EXIT_REFUSED, "pinned")
    assert cluster.run_command("round", "delete", 2).expect_success()["is_deleted"]
    wait_for_cold_copies(cluster, 2, 0)
    for round_number in range(5, ROUND_COUNT + 1):
        cluster.run_command("round", "delete", round_number).expect_success()
    cluster.run_command("settings", "set", keep_rounds=1).expect_success()
    wait_for_cold_copies(cluster, 3, 0)
    listed = cluster.run_command("round", "list").expect_success()["rounds"]
    assert [summary["round"] for summary in listed if not summary["is_deleted"]] == [1, 4]
    assert cluster.run_command("fetch", cluster.get_output_path()).expect_success()["round"] == 4
    check_rounds(cluster, {round_number: workloads[round_number] for round_number in (1, 4)})


def test_round_commits_while_reads_of_the_history_hang(start_cluster, workloads):
    workload = workloads[1]
    cluster = start_cluster(workload.model_path, [1, 2], binary=FAILPOINTS_BINARY, slices=SLICE_COUNT)
    run_rounds(cluster, workload, range(1, ROUND_COUNT + 1))
    wait_for_cold_copies(cluster, 3, 3)
    # A coordinator that starts from a snapshot has the cold rounds only in its history file.
    coordinators = cluster.list_nodes("coordinator")
    paths = [cluster.get_data_directory(node) / "raft/snapshot" for node in coordinators]
    old_snapshots = {path.read_bytes() for path in paths}
    while any(path.read_bytes() in old_snapshots for path in paths):
        pins = [cluster.start_command("round", "pin", ROUND_COUNT) for _ in range(16)]
        assert [pin.wait_for_exit().exit_code for pin in pins] == [0] * len(pins)
    cluster.kill_nodes(*coordinators)
    cluster.start_nodes(*coordinators, failpoints="coordinator-history-read=pause")
    commands = ["round list", "round show 1", "round explain 2", "audit rounds", "audit actions"]
    readers = [cluster.start_command(*command.split()) for command in commands]
    readers.append(cluster.start_command("fetch", cluster.get_output_path(), round=1))
    for _ in range(2):
        workloads[2].run_round(cluster)
    assert [reader.is_running() for reader in readers] == [True] * len(readers)


def test_aggregator_starts_with_every_round_in_one_directory(start_cluster, workloads):
    """Version 0.1.0 stored them that way."""
    cluster = start_cluster(workloads[1].model_path, [1, 2], aggregators=2, slices=1000)
    run_rounds(cluster, workloads[1], range(1, 11))
    expected = cluster.fetch_round(1).read_bytes()
    cluster.kill_nodes(*cluster.list_nodes("aggregator"))
    directory = cluster.get_data_directory("aggregator-0")
    for index, path in enumerate(list(directory.glob("cold/*/*/*"))):
        slice_index = path.name.split("-")[0]
        path.rename(directory / f"sums/round-{path.parent.name}-slice-{slice_index}-final-{index:016x}")
    shutil.rmtree(directory / "cold")
    cluster.start_nodes("aggregator-0")
    assert cluster.fetch_round(1).read_bytes() == expected
    wait_until(lambda: len(list(directory.glob("sums/*"))) <= 4000, "eviction of the old rounds")


def test_schedule_requires_the_last_base_after_every_round_is_deleted(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites)
    cluster.run_command("round", "delete", workload.run_round(cluster)).expect_success()
    cluster.run_command("schedule", "set", every="1h", base="latest").expect_success()
    assert cluster.run_command("round", "next", site=1).expect_success()["base"] == 1
    assert cluster.submit_update(1, workload.paths[1], 2, base=7).last_line["error"] == "stale_base"


LARGE = [pytest.mark.large, pytest.mark.timeout(0)]


def test_rounds_leak_no_aggregator_memory(start_cluster, tmp_path, monkeypatch):
    # glibc's caches for each thread are bounded, but take thousands of rounds to fill.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.tcache_count=0")
    workload, warm_up_count, round_count = Workload(tmp_path, [1, 2], 6000), 100, 200
    options = {"aggregators": 2, "slices": 8, "keep_rounds": 3, "memory_limit": MEMORY_LIMIT_BYTES}
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, thread_count=1, **options)
    cluster.run_command("model", "publish", workload.model_path).expect_success()

    def measure_bytes_after_rounds(bases):
        for base in bases:
            cluster.run_round(workload.paths, base=base, optimizer="adam", learning_rate=0.01)
            cluster.fetch_round(base + 1, site=1)
        pids = map(cluster.get_pid, cluster.list_nodes("aggregator"))
        return max(get_resident_bytes(pid, "RssAnon") for pid in pids)

    initial_bytes = measure_bytes_after_rounds(range(1, warm_up_count))
    final_bytes = measure_bytes_after_rounds(range(warm_up_count, warm_up_count + round_count))
    print(f"{initial_bytes=} {final_bytes=}")
    assert final_bytes - initial_bytes < 750_000


@pytest.mark.parametrize(
    ("round_count", "aggregator_count", "slice_count"),
    [(200, 2, 8), pytest.param(5000, 4, 32, marks=LARGE), pytest.param(50_000, 2, 8, marks=LARGE)],
)
def test_memory_does_not_grow_with_kept_rounds(
    start_cluster, tmp_path, round_count, aggregator_count, slice_count
):
    """Afterwards every node restarts, and every coordinator gets the records again from the others."""
    workload = Workload(tmp_path, [1, 2], 1000 * slice_count)
    options = {"aggregators": aggregator_count, "slices": slice_count, "memory_limit": MEMORY_LIMIT_BYTES}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    first_round, aborted_round = workload.run_round(cluster), cluster.open_round()
    cluster.run_command("round", "abort", aborted_round).expect_success()
    started_at = time.monotonic()

    def measure_peak_bytes(label):
        peak_bytes = {
            role: max(get_resident_bytes(cluster.get_pid(node), "VmHWM") for node in cluster.list_nodes(role))
            for role in ("aggregator", "coordinator")
        }
        print(f"{time.monotonic() - started_at:.1f} s, {label}: {peak_bytes}", flush=True)
        assert peak_bytes["aggregator"] <= MEMORY_LIMIT_BYTES
        return peak_bytes

    samples, step = [], round_count // 10
    for start in range(aborted_round + 1, aborted_round + round_count, step):
        run_rounds(cluster, workload, range(start, start + step))
        samples.append(measure_peak_bytes(f"round {start + step - 1}"))
    for node in cluster.list_nodes("aggregator"):
        assert len(list(cluster.get_data_directory(node).glob("sums/*"))) <= 64 * slice_count
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.start_nodes(*cluster.list_nodes())
    wait_until(cluster.get_status, "check of all rounds", lambda status: status.get("healthy"), 600)
    samples.append(measure_peak_bytes("restart"))
    for node in cluster.list_nodes("coordinator"):
        cluster.kill_nodes(node)
        (cluster.get_data_directory(node) / "raft/history.redb").unlink()
        cluster.start_nodes(node)
        wait_until(cluster.get_status, f"return of {node}", lambda status: status.get("healthy"), 600)
    samples.append(measure_peak_bytes("new coordinator disks"))
    for sample in samples[5:]:
        assert all(sample[role] <= 1.2 * samples[4][role] for role in sample), samples

    workload.check_output(cluster.fetch_round(first_round))
    assert len(cluster.run_command("round", "list").expect_success()["rounds"]) == round_count + 2
    cluster.run_command("round", "open", base=aborted_round).expect_error(EXIT_USAGE, "not a committed round")
    cluster.close()
    shutil.rmtree(cluster.directory)


def test_refused_deletions_are_repeated(cluster):
    directory = cluster.get_data_directory("aggregator-0")
    errors, log_path = DiskErrors(cluster, "aggregator-0"), directory.with_name("log")

    def list_deleted_files():
        return find_paths(directory, "cold/*/1/*") + find_paths(directory, f"sums/round-{ROUND_COUNT - 1}-*")

    wait_for_cold_copies(cluster, 1, 2)
    errors.fail_deletions(directory, errno.EPERM)
    for round_number, message in [
        (ROUND_COUNT - 1, "cannot delete a file"),
        (1, "cannot delete an old round"),
    ]:
        cluster.run_command("round", "delete", round_number).expect_success()
        wait_until(lambda message=message: message in log_path.read_text(), "refused deletion")
    assert {path.relative_to(directory).parts[0] for path in list_deleted_files()} == {"cold", "sums"}
    errors.clear_errors()
    wait_until(list_deleted_files, "deletion", lambda paths: not paths, timeout_seconds=60)
