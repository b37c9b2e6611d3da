"""P5 and the clients' memory bound, on updates larger than either."""

import contextlib
import os
import shutil
import time

import numpy as np
import pytest

from tests.support.command import run_shardfold
from tests.support.memory import SAMPLE_INTERVAL_SECONDS, MemoryMonitor
from tests.support.monitor import fetch_metrics
from tests.support.reference import assert_same_bits, compute_mean, generate_vector
from tests.support.resources import get_resident_bytes
from tests.support.storm import measure_memory_bytes
from tests.support.workload import Workload

MEMORY_LIMIT_BYTES = 256_000_000
CHUNK_ELEMENT_COUNT = 4_000_000


def wait_and_measure_peak_bytes(process):
    peak_bytes = 0
    while process.is_running():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            peak_bytes = max(peak_bytes, get_resident_bytes(process.child.pid, "VmHWM"))
        time.sleep(0.01)
    process.wait_for_exit().expect_success()
    return peak_bytes


@pytest.mark.parametrize(
    "chunk_count", [65, pytest.param(270, marks=pytest.mark.large)], ids=["four times the cap", "over 4 GiB"]
)
def test_one_large_slice_streams_in_bounded_memory(start_cluster, tmp_path, chunk_count):
    """All sites send the same file, with weights that make the order matter."""
    weights = {1: 3, 2: 1001, 3: 77}
    update_path = tmp_path / "update.f32"
    with update_path.open("wb") as file:
        for index in range(chunk_count):
            generate_vector(index, CHUNK_ELEMENT_COUNT).tofile(file)
    cluster = start_cluster(
        update_path, weights, aggregators=2, slices=1, memory_limit="256MB", spool_limit="0B"
    )
    output_path = cluster.get_output_path(".f32")

    with MemoryMonitor(cluster) as monitor:
        round_number = cluster.open_round()
        submits = [
            cluster.start_submit(site, update_path, round_number, weight=weights[site]) for site in weights
        ]
        client_peaks = {"submit": wait_and_measure_peak_bytes(submits[0])}
        assert cluster.wait_for_commit(round_number)["accepted"] == list(weights)
        client_peaks["fetch"] = wait_and_measure_peak_bytes(
            cluster.start_command("fetch", output_path, site=1)
        )
        updates = [argument for site in weights for argument in ("--update", f"{site}={update_path}")]
        client_peaks["verify"] = wait_and_measure_peak_bytes(
            cluster.start_command("verify", round_number, *updates)
        )
    peaks = client_peaks | monitor.peak_bytes
    assert all(0 < peak_bytes < MEMORY_LIMIT_BYTES for peak_bytes in peaks.values()), peaks

    assert output_path.stat().st_size == update_path.stat().st_size
    with output_path.open("rb") as file:
        for index in range(chunk_count):
            vectors = dict.fromkeys(weights, generate_vector(index, CHUNK_ELEMENT_COUNT))
            assert_same_bits(
                np.fromfile(file, np.float32, CHUNK_ELEMENT_COUNT), compute_mean(vectors, weights)
            )
    cluster.close()
    shutil.rmtree(tmp_path)


@pytest.mark.parametrize(
    ("site_count", "update_size", "slice_count"),
    [
        (300, "1MB", 128),
        (1800, "16MB", 128),
        pytest.param(64, "2GB", 32, marks=pytest.mark.large),
    ],
)
def test_many_sites_stay_under_the_cap_without_a_spool(site_count, update_size, slice_count):
    shape = ["--sites", site_count, "--update-size", update_size, "--aggregators", 4, "--slices", slice_count]
    limits = ["--memory-limit", "256MB", "--spool-limit", "0B"]
    report = run_shardfold("bench", *shape, *limits, timeout_seconds=800).expect_success()
    assert (report["verified"], report["accepted_count"]) == (True, site_count)
    assert report["aggregator_peak_memory_bytes"] <= MEMORY_LIMIT_BYTES


@pytest.mark.skipif(not os.access("/sys/fs/cgroup/memory", os.W_OK), reason="needs root and cgroup v1")
@pytest.mark.parametrize(
    ("site_count", "memory_limit", "upload_seconds"),
    [(2000, MEMORY_LIMIT_BYTES, 20), pytest.param(10_000, 8_000_000_000, 90, marks=pytest.mark.large)],
)
def test_all_sites_send_at_once_under_the_kernels_cap(
    start_cluster, tmp_path, site_count, memory_limit, upload_seconds
):
    workload = Workload(tmp_path, [1], element_count=250_000)
    options = {"aggregators": 2, "memory_limit": memory_limit, "enforce_memory": True}
    cluster = start_cluster(workload.model_path, f"1-{site_count}", **options)
    nodes = cluster.list_nodes("aggregator")
    peak_counts, peak_bytes = dict.fromkeys(nodes, 0), 0
    try:
        sites = {"site_profiles": cluster.directory / "sites", "sites": site_count, "values": "weights"}
        bench = cluster.start_command("bench", uplink=workload.get_rate(upload_seconds), **sites)
        while bench.is_running():
            for node in nodes:
                peak_bytes = max(peak_bytes, measure_memory_bytes(cluster, node))
                connection_count = fetch_metrics(cluster, node)["shardfold_aggregator_upload_connections"]
                peak_counts[node] = max(peak_counts[node], connection_count)
            time.sleep(SAMPLE_INTERVAL_SECONDS)
    finally:
        # This removes the cgroups.
        cluster.spawn("local", "stop", cluster.directory).wait_for_exit().expect_success()
    report = bench.wait_for_exit().expect_success()
    print(f"peak_bytes={peak_bytes} round_seconds={report['round_seconds']}")
    assert (report["verified"], report["accepted_count"]) == (True, site_count)
    assert peak_counts == dict.fromkeys(nodes, site_count)
    assert peak_bytes <= memory_limit
