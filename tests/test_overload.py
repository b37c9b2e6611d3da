"""P5: excess and idle connections are slowed or refused, and the round still commits under the cap."""

import contextlib
import os
import re
import resource
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.command import BINARY, EXIT_UNAVAILABLE, Process, run_shardfold, wait_until
from tests.support.connections import create_tls_context, get_node_address, open_connection
from tests.support.memory import MemoryMonitor
from tests.support.resources import list_descriptors
from tests.support.storm import run_storm
from tests.support.workload import Workload

MEMORY_LIMIT_BYTES = 256_000_000
# Ten times the 512 upload connections that an aggregator admits under that cap.
EXCESS_CONNECTION_COUNT = 5120


@pytest.fixture
def workload(tmp_path):
    return Workload(tmp_path, range(1, 5), element_count=8_000_000)


@pytest.fixture
def cluster(start_cluster, workload):
    """Checks the memory cap, and that no node has exited. Sites 5 to 604 only make connections."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    cluster = start_cluster(workload.model_path, range(1, 605), aggregators=2, memory_limit="256MB")
    with MemoryMonitor(cluster) as monitor:
        yield cluster
    assert 0 < max(monitor.peak_bytes.values()) <= MEMORY_LIMIT_BYTES
    assert all(map(cluster.get_pid, cluster.list_nodes()))


@contextlib.contextmanager
def hold_connections(address, contexts, payload=b""):
    """Opens one connection for each of `contexts`, sends `payload`, and never reads. A refusal is fine."""

    def try_connect(context):
        with contextlib.suppress(OSError):
            connection = stack.enter_context(open_connection(address, context))
            connection.setblocking(False)
            connection.send(payload)

    with contextlib.ExitStack() as stack:
        with ThreadPoolExecutor(256) as executor:
            list(executor.map(try_connect, contexts))
        yield


def get_target_node(cluster, role):
    return cluster.get_leader() if role == "leader" else "aggregator-0"


@pytest.mark.parametrize("role", ["aggregator", "leader"])
@pytest.mark.parametrize("kind", ["no handshake", "idle after the handshake", "invalid bytes"])
def test_round_commits_beside_excess_connections(cluster, workload, role, kind):
    node = get_target_node(cluster, role)
    descriptor_count = len(list_descriptors(cluster.get_pid(node)))
    context = None if kind == "no handshake" else create_tls_context(cluster.get_profile(5))
    payload = os.urandom(100_000) if kind == "invalid bytes" else b""
    round_number = cluster.open_round(workload.sites)
    submits = workload.start_submits(cluster, round_number, [1, 2], max_rate=workload.get_rate(8))
    with hold_connections(get_node_address(cluster, node), [context] * EXCESS_CONNECTION_COUNT, payload):
        submits |= workload.start_submits(cluster, round_number, [3, 4])
        workload.check_commit(cluster, round_number, submits)
    wait_until(
        lambda: len(list_descriptors(cluster.get_pid(node))),
        "release of the connections",
        lambda count: count < descriptor_count + 20,
    )


@pytest.mark.parametrize("role", ["aggregator", "leader"])
def test_round_commits_beside_many_sites_that_never_send(cluster, workload, role):
    """Three waves of 1,800 connections. The last stays open until the commit."""
    address = get_node_address(cluster, get_target_node(cluster, role))
    contexts = [create_tls_context(cluster.get_profile(site)) for site in range(5, 605)] * 3
    round_number = cluster.open_round(workload.sites)
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(8))
    for _ in range(2):
        with hold_connections(address, contexts):
            pass
    with hold_connections(address, contexts):
        workload.check_commit(cluster, round_number, submits)


def test_round_commits_through_simultaneous_reconnects():
    """Every site loses its control connection at once, and restarts its data connections once."""
    shape = ["--sites", 1800, "--update-size", "1MB", "--aggregators", 2, "--memory-limit", "256MB"]
    faults = ["--kill-leader-at", 0.1, "--restart-fraction", 1, "--stall-time", "100ms"]
    report = run_shardfold("bench", *shape, *faults, timeout_seconds=800).expect_success()
    assert (report["verified"], report["accepted_count"]) == (True, 1800)
    assert report["aggregator_peak_memory_bytes"] <= MEMORY_LIMIT_BYTES


def run_starved_bench(directory, core_count, *arguments):
    """Runs all sites and nodes on `core_count` cores, and expects no drop and no move."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-core_count:]))
    options = ["--json", "--keep-directory", "--directory", directory]
    process = Process(["taskset", "-c", cores, BINARY, "bench", *arguments, *options])
    report = process.wait_for_exit(timeout_seconds=800).expect_success()
    assert (report["verified"], report["accepted_count"]) == (True, report["site_count"])
    logs = "".join(path.read_text() for path in directory.glob("*/nodes/coordinator-*/log"))
    assert "leading term=" in logs
    assert not re.findall(r".*(?:moving slices|is excluded).*", logs)


@pytest.mark.isolated_cores
@pytest.mark.parametrize("site_count", [4000, pytest.param(10_000, marks=pytest.mark.large)])
def test_many_sites_on_two_cores_move_no_slice_after_a_change_of_leader(tmp_path, site_count):
    shape = ["--sites", site_count, "--update-size", "64KB", "--aggregators", 2, "--slices", 2]
    run_starved_bench(tmp_path, 2, *shape, "--kill-leader-at", 0.2)


@pytest.mark.isolated_cores
@pytest.mark.parametrize("site_count", [500, pytest.param(1500, marks=pytest.mark.large)])
def test_sixteen_aggregators_on_one_core_move_no_slice(tmp_path, site_count):
    shape = ["--sites", site_count, "--update-size", "1MB", "--aggregators", 16]
    run_starved_bench(tmp_path, 3, *shape, "--aggregator-cores", max(os.sched_getaffinity(0)))


def test_ten_times_the_readers_that_fit_cost_no_fetch_and_no_aggregator(start_cluster, tmp_path):
    """An aggregator with this memory limit has connections for about 500 readers."""
    model = Workload(tmp_path, [1], element_count=16_000).model_path
    cluster = start_cluster(model, "1-5000", isolated=True, aggregators=2, memory_limit="64MB")
    result = run_storm(cluster, reader_count=5000, upload_count=160, egress_mbit=100, timeout_seconds=600)
    assert (result.report.get("verified"), result.report.get("accepted_count")) == (True, 160), result
    assert result.report["download_bytes"] == 5000 * 64_000
    assert (result.exclusions, result.election_count) == ([], 0)
    assert 0 < result.peak_memory_bytes <= 64_000_000


def test_readers_that_never_read_block_neither_uploads_nor_other_readers(cluster, workload):
    workload.run_round(cluster)
    for site in range(5, 125):
        options = {"max_rate": workload.get_rate(600), "progress_interval": "50ms"}
        fetch = cluster.start_command("fetch", cluster.get_output_path(), site=site, **options)
        wait_until(fetch.get_lines, "start of the download", lambda lines: len(lines) > 1)
        fetch.send_signal(signal.SIGSTOP)
    workload.run_round(cluster)


def test_process_that_cannot_start_a_thread_reports_a_reason_code():
    # No address space holds a stack of this size.
    result = Process([BINARY, "status", "--json"], {"RUST_MIN_STACK": str(2**60)}).wait_for_exit()
    assert result.expect_error(EXIT_UNAVAILABLE, "cannot start the worker threads")["error"] == "overloaded"
