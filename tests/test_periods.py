"""Consecutive periods on many identical aggregators keep the shares even, and the leader's traffic low."""

import time

from tests.support.command import wait_until
from tests.support.connections import get_node_address
from tests.support.storm import read_coordinator_logs
from tests.support.workload import Workload
from tests.test_leader_traffic import RENEWAL_SECONDS, count_received_bytes, start_slow_fetch

AGGREGATOR_COUNT = 16
EVEN_SLICE_COUNT = 32
MANIFEST_BYTES = 100 * AGGREGATOR_COUNT * EVEN_SLICE_COUNT


def count_slices(cluster):
    return [node["slice_count"] for node in cluster.get_status()["nodes"] if node["role"] == "aggregator"]


def wait_for_even_shares(cluster):
    cluster.wait_for_third_copies()
    wait_until(lambda: count_slices(cluster), "even shares", lambda counts: max(counts) - min(counts) <= 1)


def test_shares_stay_even_and_renewals_small_over_consecutive_periods(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2, 3], element_count=12_000_000)
    options = {"aggregators": AGGREGATOR_COUNT, "slices": AGGREGATOR_COUNT * EVEN_SLICE_COUNT}
    cluster = start_cluster(workload.model_path, workload.sites, thread_count=1, **options)
    cluster.run_command("model", "publish", workload.model_path, max_rate="2.5MB/s").expect_success()
    wait_for_even_shares(cluster)
    assert not [line for line in read_coordinator_logs(cluster) if "receives only" in line]

    for restarted_node in ["aggregator-1", cluster.get_leader(), None]:
        fetch = start_slow_fetch(cluster, workload, cluster.get_output_path(), download_seconds=3000)
        ports = [get_node_address(cluster, node)[1] for node in cluster.list_nodes("coordinator")]
        first_count = sum(count_received_bytes(fetch.child.pid, port) for port in ports)
        measured_until = time.monotonic() + 2.5 * RENEWAL_SECONDS
        round_number = cluster.open_round()
        submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(12))
        if restarted_node:
            submits[1].wait_for_bytes_sent(workload.update_bytes // 2)
            cluster.kill_nodes(restarted_node)
            cluster.start_nodes(restarted_node)
        workload.check_commit(cluster, round_number, submits)
        wait_for_even_shares(cluster)
        time.sleep(max(0, measured_until - time.monotonic()))
        last_count = sum(count_received_bytes(fetch.child.pid, port) for port in ports)
        assert restarted_node or last_count - first_count < MANIFEST_BYTES
        fetch.kill()
