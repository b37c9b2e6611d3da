"""A queue on a link costs no site its offer or its overtime, and no aggregator its slices."""

import re
import sys
import time

import pytest

from tests.support.command import EXIT_REFUSED, Process
from tests.support.connections import get_node_address
from tests.support.polling import poll_until
from tests.support.storm import read_coordinator_logs
from tests.support.workload import Workload

# Sends `queue_seconds` of UDP packets at once, and then continues at exactly the link's rate.
CROSS_TRAFFIC_PROGRAM = """
import socket, sys, time
PACKET_BYTES, HEADER_BYTES = 1250, 42
bytes_per_second, queue_seconds = map(float, sys.argv[1:])
receiver, *senders = (socket.socket(type=socket.SOCK_DGRAM) for _ in range(65))
receiver.bind(("127.0.0.1", 0))
started_at, packet_count = time.monotonic(), 0
while True:
    while packet_count * PACKET_BYTES < (time.monotonic() - started_at + queue_seconds) * bytes_per_second:
        senders[packet_count % 64].sendto(bytes(PACKET_BYTES - HEADER_BYTES), receiver.getsockname())
        packet_count += 1
    print(packet_count, flush=True)
    time.sleep(0.02)
"""


def list_aggregator_ports(cluster):
    return [port for node in cluster.list_nodes("aggregator") for port in cluster.get_listen_ports(node)]


def submit_last_site_after_slowdown(cluster, workload, slow_down, max_overtime="5m"):
    """Calls `slow_down` with each aggregator port once the others have sent. The last site needs 30 s."""
    *sites, last_site = workload.sites
    opened_at = time.monotonic()
    round_number = cluster.open_round(cutoff="10s", deadline="10s", max_overtime=max_overtime, pass_size=1)
    for submit in workload.start_submits(cluster, round_number, sites).values():
        submit.wait_for_bytes_sent(workload.update_bytes)
    time.sleep(0.5)
    for port in list_aggregator_ports(cluster):
        slow_down(port)
    if time.monotonic() > opened_at + 6:
        pytest.skip("the other sites took over 6 s, so the last could be late")
    return workload.start_submit(cluster, last_site, round_number).wait_for_exit()


@pytest.mark.parametrize("last_site", [3, 4], ids=["others accepted", "one other connected"])
def test_last_site_has_the_overtime_when_the_aggregator_links_slow_down(start_cluster, tmp_path, last_site):
    workload = Workload(tmp_path / "updates", range(1, last_site + 1), element_count=6_000_037)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    for port in list_aggregator_ports(cluster):
        cluster.network.limit_ingress([port], None)
    result = submit_last_site_after_slowdown(
        cluster, workload, lambda port: cluster.network.limit_ingress([port], 1.5)
    )
    result.expect_success()


def test_last_site_has_the_overtime_when_the_aggregator_links_slow_down_without_a_queue(
    start_cluster, tmp_path
):
    workload = Workload(tmp_path / "updates", [1, 2, 3, 4], element_count=6_000_037)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    cluster.network.set_mtu(1500)
    result = submit_last_site_after_slowdown(
        cluster, workload, lambda port: cluster.network.police_ingress(port, 1.5)
    )
    result.expect_success()


def test_lone_site_is_not_blamed_for_slowed_aggregator_links_without_overtime(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2, 3], element_count=6_000_037)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    for port in list_aggregator_ports(cluster):
        cluster.network.limit_ingress([port], None)
    result = submit_last_site_after_slowdown(
        cluster, workload, lambda port: cluster.network.limit_ingress([port], 1.5), max_overtime=None
    )
    error = result.expect_error(EXIT_REFUSED)
    assert error["error"] == "dropped_overtime", error


def fill_uplink_queue(cluster, request, queue_seconds):
    cluster.network.limit_uplink("site-1", 2)
    cluster.network.set_uplink_queue("site-1", 10_000_000)
    prefix = cluster.network.get_command_prefix("site-1")
    cross_traffic = Process([*prefix, sys.executable, "-c", CROSS_TRAFFIC_PROGRAM, 250_000, queue_seconds])
    request.addfinalizer(cross_traffic.kill)
    assert poll_until(cross_traffic.get_lines, bool, 60)
    return cross_traffic


def test_site_whose_dials_take_longer_than_the_site_timeout_is_kept(start_cluster, tmp_path, request):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=1000)
    options = {"aggregators": 2, "coordinators": 1, "site_timeout": "10s"}
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, **options)
    fill_uplink_queue(cluster, request, 4)
    round_number = cluster.open_round()
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))


def partition_site_beside_a_queue(cluster, workload, request):
    """The partition of site 2 stands for the retransmission timeouts of a site that shares site 1's queue."""
    round_number = cluster.open_round()
    options = {"max_rate": workload.get_rate(20), "leader_timeout": "3m"}
    submits = workload.start_submits(cluster, round_number, **options)
    for submit in submits.values():
        submit.wait_for_bytes_sent(1)
    cross_traffic = fill_uplink_queue(cluster, request, 10)
    time.sleep(10)
    cluster.network.cut_off("site-2", [], "dial")
    time.sleep(45)
    cluster.network.heal_partitions()
    cross_traffic.kill()
    cluster.network.limit_uplink("site-1", None)
    return round_number, submits


def test_site_that_is_silent_for_45_seconds_while_a_path_has_a_queue_of_10_seconds_is_kept(
    start_cluster, tmp_path, request
):
    workload = Workload(tmp_path / "updates", range(1, 9))
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, aggregators=2)
    # Otherwise the sudden queue causes retransmissions, and site 1 replaces the connections that measure it.
    cluster.network.set_retransmission_timeout(20_000)
    workload.check_commit(cluster, *partition_site_beside_a_queue(cluster, workload, request))


def test_sites_behind_one_uplink_with_a_queue_of_14_seconds_are_not_dropped(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", range(1, 16), element_count=150_000)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True)
    cluster.network.limit_shared_uplink([f"site-{site}" for site in range(1, 8)], 0.5)
    round_number = cluster.open_round()
    workload.start_submits(cluster, round_number, leader_timeout="3m")
    shown = poll_until(
        lambda: cluster.show_round(round_number),
        lambda shown: shown["refused"] or shown["state"] == "committed",
        120,
    )
    assert shown["refused"] == []


def test_first_dial_that_times_out_in_the_uplink_queue_moves_no_leadership(start_cluster, tmp_path, request):
    """The dial of the leader times out after 2 s, so the site asks the next coordinator to relay."""
    workload = Workload(tmp_path / "updates", [1, 2], element_count=1000)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, aggregators=2)
    cluster.wait_until_healthy()
    leader, profile = cluster.get_leader(), cluster.get_profile(1)
    nodes = sorted(cluster.list_nodes("coordinator"), key=lambda node: node != leader)
    addresses = ["{}:{}".format(*get_node_address(cluster, node)) for node in nodes]
    profile.write_text(re.sub(r"coordinators = \[[^]]*]", f"coordinators = {addresses}", profile.read_text()))
    fill_uplink_queue(cluster, request, 3)
    round_number = cluster.open_round()
    workload.start_submit(cluster, 1, round_number)
    cluster.wait_for_offers(round_number, [1])
    assert "hands over" not in (cluster.directory / "nodes" / leader / "log").read_text()


def test_full_link_that_all_aggregators_share_moves_no_slice(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", range(1, 31), element_count=400_000)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True)
    cluster.environment |= {"TOKIO_WORKER_THREADS": "2", "RAYON_NUM_THREADS": "2"}
    cluster.wait_until_healthy()
    cluster.network.limit_ingress(list_aggregator_ports(cluster), 0.6)
    earlier_lines = read_coordinator_logs(cluster)

    def list_moves():
        lines = read_coordinator_logs(cluster) - earlier_lines
        return [line for line in lines if re.search("moving slices|is excluded", line)]

    workload.start_submits(cluster, cluster.open_round(), progress_interval="10s")
    moves = poll_until(list_moves, bool, 100)
    assert moves == []
