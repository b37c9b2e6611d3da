"""Nodes that keep crashing, and a cause that must crash none."""

import time

from tests.support.command import Process, wait_until
from tests.support.workload import Workload


def test_aggregator_that_keeps_restarting_loses_its_slices(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", range(1, 5), element_count=1_000_003)
    cluster = start_cluster(
        workload.model_path, workload.sites, aggregators=4, slices=8, max_ingress="400kB/s"
    )
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number)
    cluster.wait_for_offers(round_number, workload.sites)
    deadline = time.monotonic() + 100
    # One slice takes 5 s at `max_ingress`, so no incarnation can finish one.
    while cluster.show_round(round_number)["state"] != "committed":
        assert time.monotonic() < deadline, cluster.run_command("round", "explain", round_number)
        cluster.kill_nodes("aggregator-0")
        cluster.start_nodes("aggregator-0")
        time.sleep(1)
    workload.check_commit(cluster, round_number, submits)
    cluster.wait_until_healthy()


def test_status_names_an_aggregator_that_keeps_restarting(cluster):
    cluster.open_round()
    for _ in range(2):
        cluster.kill_nodes("aggregator-0")
        cluster.start_nodes("aggregator-0")
    wait_until(
        lambda: cluster.get_status()["warnings"],
        "warning",
        lambda warnings: any("aggregator-0 restarted repeatedly" in line for line in warnings),
    )


def test_nodes_run_while_their_logs_cannot_be_written(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    nodes, processes = cluster.list_nodes(), []
    cluster.kill_nodes(*nodes)
    try:
        for node in nodes:
            config_path = cluster.get_data_directory(node).parent / "config.toml"
            command = [cluster.binary, node.split("-")[0], "--config", config_path]
            processes.append(Process(["sh", "-c", 'exec "$@" 2>/dev/full', "sh", *command]))
        workload.run_round(cluster)
        assert all(process.is_running() for process in processes)
    finally:
        for process in processes:
            process.kill()
