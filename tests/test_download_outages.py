"""A site's download during an outage of the cluster."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time

import pytest
from safetensors.numpy import save_file

from tests.support.cache import Cache
from tests.support.command import BINARY, REPOSITORY_DIRECTORY, wait_until
from tests.support.distant_sites import run_in_network
from tests.support.polling import list_failures, poll_until
from tests.support.reference import generate_vector
from tests.support.workload import Workload

# The rate limit stands for a large model, and the short --leader-timeout for a long outage.
SITE_SCRIPT_PREAMBLE = """
SAMPLE_COUNT=10
train() { cp trained.safetensors "$2"; }
shardfold() {
    [ "$1" = fetch ] || { "$BINARY" "$@"; return; }
    "$BINARY" "$@" --max-rate 2MB/s --leader-timeout 3s || { code=$?; touch fetch-failed; return $code; }
}
"""


@pytest.fixture
def create_cluster(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "user-cache"))
    return lambda *arguments, **options: start_cluster(*arguments, aggregators=2, coordinators=1, **options)


def test_documented_site_script_joins_the_round_after_an_outage(create_cluster, tmp_path, request):
    if not shutil.which("jq"):
        pytest.skip("needs jq on PATH")
    blocks = re.findall(
        r"```sh\n(.*?)```", (REPOSITORY_DIRECTORY / "docs/operations.md").read_text(), re.DOTALL
    )
    script = next(block for block in blocks if "round next" in block)
    model_path = tmp_path / "initial.safetensors"
    save_file({"weight": generate_vector(0, 3_000_000)}, model_path)
    save_file({"weight": generate_vector(1, 3_000_000)}, tmp_path / "trained.safetensors")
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
    assert shown["offered"] == [1]
    cluster.wait_for_commit(round_number)


def test_download_outlasts_its_timeout_while_dials_to_working_holders_time_out(create_cluster, workload):
    cluster = create_cluster(workload.model_path, workload.sites, isolated=True)
    round_number, output_path = workload.run_round(cluster), cluster.get_output_path()
    for node in cluster.list_nodes("aggregator"):
        cluster.network.cut_link("site-1", cluster.get_listen_ports(node))
    fetch = cluster.start_command("fetch", output_path, round=round_number, site=1, leader_timeout="3s")
    # Two dials to each holder time out, 10 s apart.
    assert poll_until(fetch.is_running, lambda is_running: not is_running, 25), fetch.wait_for_exit()
    cluster.network.heal_partitions()
    fetch.wait_for_exit().expect_success()
    workload.check_output(output_path)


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
    assert failures == []


@pytest.mark.isolated_cores
def test_download_leaves_a_slow_cache_after_a_delayed_sample(create_cluster, tmp_path):
    """A lost SYN delays the sample of the aggregators by about 1 s. The cache needs 2 minutes."""
    model_path = Workload(tmp_path, [1], element_count=15_000_000).model_path
    cluster = create_cluster(model_path, [1], isolated=True)
    cluster.run_command("model", "publish", model_path).expect_success()
    with contextlib.closing(Cache(cluster)) as cache:
        cache.start_process("limit_rate 100k;")
        cluster.run_command("cache", "add", cache.url).expect_success()
        for node in cluster.list_nodes("aggregator"):
            cluster.network.cut_link("site-1", cluster.get_listen_ports(node))
        fetch = cluster.start_command("fetch", cluster.get_output_path(), site=1)
        wait_until(lambda: run_in_network(cluster, "ss", "-Htn", "state", "syn-sent"), "first sample")
        time.sleep(0.3)
        cluster.network.heal_partitions()
        has_ended = poll_until(lambda: not fetch.is_running(), bool, 45)
        assert has_ended, fetch.get_lines()[-1]
    fetch.wait_for_exit().expect_success()
