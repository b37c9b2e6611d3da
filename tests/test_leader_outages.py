"""A leader that sites cannot reach, or that loses its quorum at the cutoff."""

import re
import signal
import time

import pytest

from tests.support.command import wait_until
from tests.support.connections import get_node_address
from tests.support.polling import list_failures
from tests.support.resources import list_descriptors
from tests.support.workload import Workload

# The default `--leader-timeout` of 30 s, and time for the round.
COMMAND_TIMEOUT_SECONDS = 45


@pytest.fixture
def workload(tmp_path):
    return Workload(tmp_path / "updates", range(1, 9), element_count=10_003)


@pytest.fixture
def cluster(start_cluster, workload):
    """Has committed round 1."""
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True)
    cluster.wait_until_healthy()
    workload.run_round(cluster)
    return cluster


def block_leader(cluster, sites):
    ports = cluster.get_listen_ports(cluster.get_leader())
    for site in sites:
        cluster.network.cut_link(f"site-{site}", ports)


def test_handover_of_a_blocked_leader_makes_no_waiting_site_late(cluster, workload):
    block_leader(cluster, workload.sites)
    opened_at = time.monotonic()
    round_number = cluster.open_round(cutoff="4s")
    submits = workload.start_submits(cluster, round_number)
    if time.monotonic() > opened_at + 3:
        pytest.skip("the submits started less than 1 s before the cutoff")
    failures = list_failures(submits.values(), COMMAND_TIMEOUT_SECONDS)
    assert failures == []


def put_leader_first_in_profile(cluster, site):
    leader, profile = cluster.get_leader(), cluster.get_profile(site)
    nodes = sorted(cluster.list_nodes("coordinator"), key=lambda node: node != leader)
    addresses = ["{}:{}".format(*get_node_address(cluster, node)) for node in nodes]
    profile.write_text(re.sub(r"coordinators = \[[^]]*]", f"coordinators = {addresses}", profile.read_text()))
    return leader


def run_relayed_command(cluster, site):
    # The leader refuses a handover if a site has reached it in the last 3 s.
    time.sleep(4)
    block_leader(cluster, [site])
    started_at = time.monotonic()
    cluster.run_command("round", "show", 1, site=site).expect_success()
    if time.monotonic() > started_at + 2.5:
        pytest.skip("the relayed requests may have been 2 s apart")
    cluster.network.heal_partitions()


def has_handed_over(cluster, leader):
    # A follower asks for the leadership 1 s after a relay.
    time.sleep(5)
    return "hands over" in (cluster.directory / "nodes" / leader / "log").read_text()


def test_one_relayed_request_of_one_site_moves_no_leadership(cluster):
    leader = put_leader_first_in_profile(cluster, 1)
    run_relayed_command(cluster, 1)
    assert not has_handed_over(cluster, leader)


def test_relayed_requests_before_and_after_a_direct_one_move_no_leadership(cluster):
    leader = put_leader_first_in_profile(cluster, 1)
    run_relayed_command(cluster, 1)
    # The follower's request for the leadership covers the time since the first relay, less its own latency.
    time.sleep(3)
    cluster.run_command("round", "show", 1, site=1).expect_success()
    run_relayed_command(cluster, 1)
    assert not has_handed_over(cluster, leader)


@pytest.mark.parametrize("fault", ["stateful firewall", "large packets lost"])
def test_leader_that_takes_no_new_connection_hands_over(cluster, workload, fault):
    round_number, leader = cluster.open_round(), cluster.get_leader()
    ports = cluster.get_listen_ports(leader)
    if fault == "stateful firewall":
        cluster.network.drop_new_connections(ports)
    else:
        cluster.network.set_mtu(1500)
        cluster.network.drop_large_packets(leader, ports, "send", 1420)
    fetch = cluster.start_command("fetch", cluster.get_output_path(), site=1)
    submits = workload.start_submits(cluster, round_number)
    failures = list_failures([fetch, *submits.values()], COMMAND_TIMEOUT_SECONDS)
    assert failures == []


@pytest.mark.parametrize("direction", ["send", "receive"])
def test_leader_whose_path_passes_only_handshakes_and_small_messages_hands_over(cluster, workload, direction):
    round_number, leader = cluster.open_round(), cluster.get_leader()
    cluster.network.set_mtu(9000)
    cluster.network.drop_large_packets(leader, cluster.get_listen_ports(leader), direction, 4000)
    fetch = cluster.start_command("fetch", cluster.get_output_path(), site=1)
    submits = workload.start_submits(cluster, round_number)
    assert list_failures([fetch, *submits.values()], COMMAND_TIMEOUT_SECONDS) == []
    wait_until(lambda: cluster.get_leader() != leader, "other leader")


def test_leader_that_cannot_replicate_large_entries_hands_over(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, slices=64)
    cluster.wait_until_healthy()
    round_number, leader = cluster.open_round(), cluster.get_leader()
    cluster.network.set_mtu(9000)
    for follower in set(cluster.list_nodes("coordinator")) - {leader}:
        for source, destination in [(leader, follower), (follower, leader)]:
            cluster.network.drop_large_link_packets(source, cluster.get_listen_ports(destination), 4000)
    assert (
        list_failures(workload.start_submits(cluster, round_number).values(), COMMAND_TIMEOUT_SECONDS) == []
    )


def test_probes_do_not_fill_a_slow_link_between_the_coordinators(cluster, workload):
    coordinators = cluster.list_nodes("coordinator")
    ports = [port for node in coordinators for port in cluster.get_listen_ports(node)]
    cluster.network.limit_shared_link(coordinators, ports, 0.5)
    deadline = time.monotonic() + 25
    while time.monotonic() < deadline:
        workload.run_round(cluster)


def drop_large_packets_of_leader_dials(cluster):
    """With 64 slices, the log entry that accepts a sum exceeds the packet limit of 4,000 bytes."""
    leader = cluster.get_leader()
    cluster.network.set_mtu(9000)
    for follower in set(cluster.list_nodes("coordinator")) - {leader}:
        cluster.network.drop_large_link_packets(leader, cluster.get_listen_ports(follower), 4000)


def test_leader_whose_outgoing_connections_lose_large_packets_hands_over(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, slices=64)
    cluster.wait_until_healthy()
    round_number = cluster.open_round()
    drop_large_packets_of_leader_dials(cluster)
    assert (
        list_failures(workload.start_submits(cluster, round_number).values(), COMMAND_TIMEOUT_SECONDS) == []
    )


def test_offer_behind_an_entry_that_cannot_be_replicated_is_not_late(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, slices=64)
    cluster.wait_until_healthy()
    drop_large_packets_of_leader_dials(cluster)
    opened_at = time.monotonic()
    round_number = cluster.open_round([1, 2], cutoff="6s", pass_size=1)
    submits = workload.start_submits(cluster, round_number, [1])
    time.sleep(max(0, opened_at + 3 - time.monotonic()))
    submits |= workload.start_submits(cluster, round_number, [2])
    if time.monotonic() > opened_at + 4:
        pytest.skip("the submit started less than 2 s before the cutoff")
    workload.check_commit(cluster, round_number, submits)


def test_leader_that_drops_new_connections_at_the_cutoff_makes_no_waiting_site_late(cluster, workload):
    ports, opened_at = cluster.get_listen_ports(cluster.get_leader()), time.monotonic()
    round_number = cluster.open_round([1, 2], cutoff="9s")
    submits = workload.start_submits(cluster, round_number, [1])
    cluster.wait_for_offers(round_number, [1])
    time.sleep(max(0, opened_at + 4 - time.monotonic()))
    cluster.network.drop_new_connections(ports)
    submits |= workload.start_submits(cluster, round_number, [2])
    if time.monotonic() > opened_at + 5.5:
        pytest.skip("the fault began less than 3.5 s before the cutoff")
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize(("megabits_per_second", "leader_timeout"), [(0.25, "90s"), (0.5, "40s")])
def test_coordinators_on_a_slow_link_elect_a_leader_after_an_outage(
    cluster, megabits_per_second, leader_timeout
):
    coordinators = cluster.list_nodes("coordinator")
    ports = [port for node in coordinators for port in cluster.get_listen_ports(node)]
    cluster.network.limit_shared_link(coordinators, ports, megabits_per_second)
    for node in coordinators:
        cluster.network.cut_link(node, ports)
    time.sleep(10)
    cluster.network.heal_partitions()
    cluster.run_command("round", "open", leader_timeout=leader_timeout).expect_success()


def test_sites_are_served_when_most_cannot_reach_the_leader(cluster, workload):
    round_number = cluster.open_round()
    workload.start_submit(cluster, 1, round_number)
    cluster.wait_for_offers(round_number, [1])
    block_leader(cluster, workload.sites[1:])
    fetch = cluster.start_command("fetch", cluster.get_output_path(), site=2)
    submits = workload.start_submits(cluster, round_number, workload.sites[1:])
    failures = list_failures([fetch, *submits.values()], COMMAND_TIMEOUT_SECONDS)
    assert failures == []


def test_outage_that_begins_just_before_the_cutoff_makes_no_waiting_site_late(cluster, workload):
    followers = set(cluster.list_nodes("coordinator")) - {cluster.get_leader()}
    round_number = cluster.open_round([1, 2], cutoff="8s")
    submits = workload.start_submits(cluster, round_number, [1])
    cutoff_time = cluster.show_round(round_number)["cutoff_at_ms"] / 1000
    time.sleep(max(0, cutoff_time - 0.8 - time.time()))
    for node in followers:
        cluster.signal_node(node, signal.SIGSTOP)
    submits |= workload.start_submits(cluster, round_number, [2])
    wait_until(lambda: "socket:" in str(list_descriptors(submits[2].child.pid)), "first call of the submit")
    if time.time() > cutoff_time - 0.3:
        pytest.skip("the submit started less than 0.3 s before the cutoff")
    time.sleep(4)
    for node in followers:
        cluster.signal_node(node, signal.SIGCONT)
    workload.check_commit(cluster, round_number, submits)
