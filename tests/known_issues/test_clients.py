"""The commands that sites run."""

import contextlib
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import time

import numpy as np
import psutil
import pytest
from safetensors.numpy import save_file

from tests.support.cache import Cache
from tests.support.command import BINARY, EXIT_USAGE, REPOSITORY_DIRECTORY, wait_until
from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import list_failures, poll_until
from tests.support.reference import generate_vector
from tests.support.resources import get_resident_bytes
from tests.support.workload import Workload

MAX_CLIENT_MEMORY_BYTES = 256_000_000
# The rate limit stands for a large model, and the short --leader-timeout for a long outage.
SITE_SCRIPT_PREAMBLE = """
SAMPLE_COUNT=10
train() { cp "$1" "$2"; }
shardfold() {
    [ "$1" = fetch ] || { "$BINARY" "$@"; return; }
    "$BINARY" "$@" --max-rate 2MB/s --leader-timeout 3s || { code=$?; touch fetch-failed; return $code; }
}
"""


@pytest.fixture
def create_cluster(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "user-cache"))
    return lambda *arguments, **options: start_cluster(*arguments, aggregators=2, coordinators=1, **options)


def measure_peak_bytes(process):
    """Waits for `process`, and returns its last sampled peak of resident memory."""
    peak_bytes = 0
    while process.is_running():
        peak_bytes = max(peak_bytes, get_resident_bytes(process.child.pid, "VmHWM"))
        time.sleep(0.005)
    return peak_bytes


def measure_verify_bytes(cluster, sites, update_path):
    round_number = cluster.run_round(dict.fromkeys(sites, update_path))
    verify = cluster.start_command(
        "verify", round_number, *(f"--update={site}={update_path}" for site in sites)
    )
    peak_bytes = measure_peak_bytes(verify)
    verify.wait_for_exit().expect_success()
    return peak_bytes


def write_sparse_matrix(path, shape, metadata):
    byte_count = 4 * shape[0] * shape[1]
    tensor = {"dtype": "F32", "shape": shape, "data_offsets": [0, byte_count]}
    header = json.dumps({"__metadata__": metadata, "weight": tensor}).encode()
    with path.open("wb") as file:
        file.write(struct.pack("<Q", len(header)) + header)
        file.truncate(file.tell() + byte_count)


@known_bug("M39", "the documented site script skips the round if an outage ends its download")
def test_documented_site_script_joins_the_round_after_an_outage(create_cluster, tmp_path, request):
    if not shutil.which("jq"):
        pytest.skip("needs jq on PATH")
    blocks = re.findall(
        r"```sh\n(.*?)```", (REPOSITORY_DIRECTORY / "docs/operations.md").read_text(), re.DOTALL
    )
    script = next(block for block in blocks if "round next" in block)
    model_path = tmp_path / "initial.safetensors"
    save_file({"weight": generate_vector(0, 3_000_000)}, model_path)
    cluster = create_cluster(model_path, [1])
    base = cluster.run_command("model", "publish", model_path).expect_success()["round"]
    shutil.copy(cluster.get_profile(1), tmp_path / "site.toml")
    round_number = cluster.open_round(base=base, min_sites=1)
    shell = subprocess.Popen(
        ["bash", "-c", SITE_SCRIPT_PREAMBLE + script],
        cwd=tmp_path,
        env={**os.environ, "BINARY": str(BINARY)},
        start_new_session=True,
    )
    request.addfinalizer(shell.wait)
    request.addfinalizer(lambda: os.killpg(shell.pid, signal.SIGKILL))
    wait_until(lambda: list(tmp_path.glob(".*.partial")), "start of the download")
    cluster.kill_nodes(*cluster.list_nodes())
    wait_until((tmp_path / "fetch-failed").exists, "failure of the download")
    cluster.start_nodes(*cluster.list_nodes())
    shown = poll_until(lambda: cluster.show_round(round_number), lambda shown: shown["offered"], 30)
    with check_promise():
        assert shown["offered"] == [1]
    cluster.wait_for_commit(round_number)


@known_bug("M40", "a download stays on a slow cache after one failed sample of the aggregators")
def test_download_leaves_a_slow_cache_once_the_aggregators_are_reachable(create_cluster, tmp_path):
    """The cache needs over 7 minutes for the round."""
    model_path = Workload(tmp_path, [1], element_count=10_000_000).model_path
    cluster = create_cluster(model_path, [1], isolated=True)
    cluster.run_command("model", "publish", model_path).expect_success()
    with contextlib.closing(Cache(cluster)) as cache:
        cache.start_process("limit_rate 20k;")
        cluster.run_command("cache", "add", cache.url).expect_success()
        for node in cluster.list_nodes("aggregator"):
            cluster.network.cut_link("site-1", cluster.get_listen_ports(node))
        fetch = cluster.start_command("fetch", cluster.get_output_path(), site=1)
        time.sleep(12)
        cluster.network.heal_partitions()
        failures = list_failures([fetch], 45)
    with check_promise():
        assert failures == []


@known_bug("M41", "a restarted `submit` of rank files reads the whole update before it sends")
def test_restarted_submit_of_rank_files_uses_cached_digests(create_cluster, tmp_path):
    """Digests are cached for updates of 1 GiB or more."""
    row_count, column_count = 16_400, 16_384
    model_path, rank_directory = tmp_path / "model.safetensors", tmp_path / "ranks"
    write_sparse_matrix(model_path, [row_count, column_count], {})
    rank_directory.mkdir()
    for rank in range(2):
        sharding = json.dumps({"weight": {"saved_offsets": [rank * row_count // 2, 0]}})
        path = rank_directory / f"shard-{rank + 1:05}-model-00001-of-00001.safetensors"
        write_sparse_matrix(path, [row_count // 2, column_count], {"DCP_SHARDING_INFO": sharding})
    cluster = create_cluster(model_path, [1])
    round_number = cluster.open_round(min_sites=1)
    for _ in range(2):
        submit = cluster.start_submit(1, rank_directory, round_number, max_rate="2MB/s", no_compression=True)
        submit.wait_for_bytes_sent(1)
        read_bytes = psutil.Process(submit.child.pid).io_counters().read_chars
        submit.kill()
    with check_promise():
        assert read_bytes < model_path.stat().st_size / 2


@known_bug("M42", "`submit` holds two copies of a column-major .npz member")
def test_submit_of_a_column_major_npz_stays_within_the_memory_bound(create_cluster, tmp_path):
    update_path = tmp_path / "update.npz"
    np.savez(update_path, weight=np.ones((5000, 10_000), np.float32).T)
    cluster = create_cluster(update_path, [1])
    submit = cluster.start_submit(1, update_path, cluster.open_round(min_sites=1))
    peak_bytes = measure_peak_bytes(submit)
    assert submit.wait_for_exit().exit_code in (0, EXIT_USAGE)
    with check_promise():
        assert peak_bytes < MAX_CLIENT_MEMORY_BYTES


@known_bug("M43", "the memory of `verify` grows with sites times tensors")
def test_verify_of_many_tensors_stays_within_the_memory_bound(create_cluster, tmp_path):
    model = {
        f"model.layers.{layer}.mlp.experts.{expert}.{projection}_proj.{name}": np.ones((2, 2), dtype)
        for layer in range(61)
        for expert in range(256)
        for projection in ("gate", "up", "down")
        for name, dtype in (("weight", np.float16), ("weight_scale", np.float32))
    }
    model_path, sites = tmp_path / "model.safetensors", range(1, 17)
    save_file(model, model_path)
    peak_bytes = measure_verify_bytes(create_cluster(model_path, sites), sites, model_path)
    with check_promise():
        assert peak_bytes < MAX_CLIENT_MEMORY_BYTES


@known_bug("M44", "the memory of `verify` grows with sites times slices")
def test_verify_of_1800_sites_and_4096_slices_stays_within_the_memory_bound(create_cluster, tmp_path):
    """Extrapolates from 2 and 66 sites, because a round of 1,800 takes minutes."""
    model_path = Workload(tmp_path, [1], element_count=4096).model_path
    cluster = create_cluster(model_path, range(1, 67), slices=4096, memory_limit="1GB")
    cluster.environment |= {"TOKIO_WORKER_THREADS": "2", "RAYON_NUM_THREADS": "2"}
    low_bytes, high_bytes = (measure_verify_bytes(cluster, range(1, end), model_path) for end in (3, 67))
    with check_promise():
        assert low_bytes + (high_bytes - low_bytes) / 64 * 1798 < MAX_CLIENT_MEMORY_BYTES
