"""Checkpoints travel to their replicas during the fold, and the leader's order completes or replaces them."""

import signal
from pathlib import Path

import pytest

from tests.support.cluster import Cluster
from tests.support.command import FAILPOINTS_BINARY, wait_until
from tests.support.connections import create_tls_context, exchange_messages, get_node_address, open_connection
from tests.support.monitor import fetch_metrics
from tests.support.workload import Workload

AGGREGATORS = [f"aggregator-{index}" for index in range(3)]
CHUNK_BYTES = 1 << 20
ELEMENT_COUNT = 4_500_007


@pytest.fixture
def workload(tmp_path: Path) -> Workload:
    """Each of three slices has 6 MB, which is enough to be forwarded, and ends within a page."""
    return Workload(tmp_path / "updates", range(1, 5), ELEMENT_COUNT)


@pytest.fixture
def cluster(start_cluster, workload: Workload) -> Cluster:
    options = {"aggregators": 3, "slices": 3, "spool_limit": 0, "site_timeout": "2s"}
    return start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY, **options)


def restart_aggregators(cluster: Cluster, failpoints: str) -> None:
    cluster.kill_nodes(*AGGREGATORS)
    cluster.start_nodes(*AGGREGATORS, failpoints=failpoints)
    cluster.wait_until_healthy()


def sum_metric(cluster: Cluster, name: str) -> float:
    return sum(fetch_metrics(cluster, node)[f"shardfold_aggregator_{name}_total"] for node in AGGREGATORS)


def list_work_files(cluster: Cluster) -> list[Path]:
    return [path for node in AGGREGATORS for path in (cluster.get_data_directory(node) / "work").iterdir()]


def check_replicas(cluster: Cluster, workload: Workload, round_number: int) -> None:
    """Expects no staged file to remain, and any two aggregators to have the whole result."""
    wait_until(lambda: not list_work_files(cluster), "deletion of the work files")
    for node in AGGREGATORS:
        cluster.kill_nodes(node)
        workload.check_output(cluster.fetch_round(round_number))
        cluster.start_nodes(node)


def start_slow_round(cluster: Cluster, workload: Workload):
    """Returns once a replica stages a sum, which is seconds before the seal."""
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(6))
    wait_until(lambda: len(list_work_files(cluster)) > len(AGGREGATORS), "a staged sum")
    return round_number, submits


@pytest.mark.parametrize("pass_size", [None, 1], ids=["result", "checkpoints"])
def test_copies_arrive_before_their_orders(cluster, workload, pass_size):
    round_number = workload.run_round(cluster, pass_size=pass_size)
    assert sum_metric(cluster, "staged_bytes") >= workload.update_bytes // 3
    check_replicas(cluster, workload, round_number)


def test_order_continues_a_stream_that_ended_early(cluster, workload):
    restart_aggregators(cluster, f"aggregator-forward=return({5 * CHUNK_BYTES // 2})")
    round_number = workload.run_round(cluster)
    assert sum_metric(cluster, "staged_bytes") in {count * 2 * CHUNK_BYTES for count in (1, 2, 3)}
    check_replicas(cluster, workload, round_number)


def test_staged_bytes_that_fail_the_digest_are_copied_again(cluster, tmp_path):
    # A round of one site has no speculative pass, whose discarded stream would get the one corrupt chunk.
    workload = Workload(tmp_path / "single-site", [1], ELEMENT_COUNT)
    restart_aggregators(cluster, "aggregator-corrupt-copy=1*return")
    round_number = workload.run_round(cluster, min_sites=1)
    assert sum_metric(cluster, "staged_bytes") == 0
    check_replicas(cluster, workload, round_number)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "paused"])
def test_aggregator_fails_while_it_forwards_and_stages(cluster, workload, signal_number):
    round_number, submits = start_slow_round(cluster, workload)
    cluster.signal_node("aggregator-1", signal_number)
    workload.check_commit(cluster, round_number, submits)
    cluster.kill_nodes("aggregator-1")
    cluster.start_nodes("aggregator-1")
    wait_until(lambda: not list_work_files(cluster), "deletion of the work files")


def test_staged_bytes_of_a_dropped_site_are_discarded(cluster, workload):
    round_number, submits = start_slow_round(cluster, workload)
    submits.pop(2).kill()
    workload.check_commit(cluster, round_number, submits)
    wait_until(lambda: not list_work_files(cluster), "deletion of the work files")


def test_staged_bytes_of_an_aborted_round_are_discarded(cluster, workload):
    round_number, _ = start_slow_round(cluster, workload)
    cluster.run_command("round", "abort", round_number).expect_success()
    wait_until(lambda: not list_work_files(cluster), "deletion of the work files")


def test_site_cannot_stage_a_sum(cluster):
    round_number = cluster.open_round()
    key = {"name": {"round": round_number, "kind": "Final", "prefix": [0] * 32}, "slice": 0}
    context = create_tls_context(cluster.get_profile(1))
    with open_connection(get_node_address(cluster, "aggregator-0"), context) as connection:
        _, reply = exchange_messages(connection, [{"Stage": {"key": key}}])
    assert "may not stage a sum" in reply["Err"]["message"]
