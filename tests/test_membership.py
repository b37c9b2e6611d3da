"""Nodes that are added, removed, duplicated or cut off for a moment."""

import contextlib
import re
import signal
import time

import pytest

from tests.support.command import EXIT_REFUSED, EXIT_UNAVAILABLE, FAILPOINTS_BINARY, wait_until
from tests.support.connections import get_node_address
from tests.support.delay_proxy import DelayProxy
from tests.support.disks import save_disk
from tests.support.duplicates import FloatingAddress, choose_free_port, start_duplicate

# Longer than two elections take.
ELECTION_SECONDS = 5


def list_followers(cluster):
    leader = cluster.get_leader()
    return [node for node in cluster.list_nodes("coordinator") if node != leader and cluster.get_pid(node)]


def count_leaderships(cluster):
    return sum(
        path.read_text().count(": leading") for path in cluster.directory.glob("nodes/coordinator*/log")
    )


def add_coordinator(cluster):
    return cluster.run_command("node", "add", cluster.directory, role="coordinator").expect_success()[
        "nodes"
    ][0]


def cut_links(cluster, first, second):
    cluster.network.cut_link(first, cluster.get_listen_ports(second))
    cluster.network.cut_link(second, cluster.get_listen_ports(first))


def test_duplicate_of_a_follower_forms_no_second_majority(start_cluster, workload):
    """The leader commits with `original`, while `isolated` reaches only the duplicate of `original`."""
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True)
    leader, (original, isolated) = cluster.get_leader(), list_followers(cluster)
    cluster.kill_nodes(*cluster.list_nodes("aggregator"))
    time.sleep(1)
    duplicate = start_duplicate(cluster, original, save_disk(cluster, original))
    time.sleep(2)
    for node in (leader, original):
        cut_links(cluster, node, isolated)
        cluster.network.cut_link(f"{original}-duplicate", cluster.get_listen_ports(node))
    time.sleep(ELECTION_SECONDS)
    cluster.start_nodes(*cluster.list_nodes("aggregator"))
    round_number = workload.run_round(cluster)

    cluster.network.heal_partitions()
    time.sleep(2)
    workload.check_output(cluster.fetch_round(round_number))
    assert "Stop the duplicate" in duplicate.kill().stderr
    cluster.wait_until_healthy()
    assert workload.run_round(cluster) == round_number + 1


def test_replaced_process_exits_after_its_peers_have_restarted(cluster, workload):
    """It is paused, so it lacks the entries that its successor acknowledges, and passes no restart gate."""
    replaced, *peers = cluster.list_nodes("coordinator")
    with contextlib.closing(FloatingAddress(cluster, replaced)) as address:
        cluster.wait_until_healthy()
        snapshot_directory = save_disk(cluster, replaced)
        cluster.signal_node(replaced, signal.SIGSTOP)
        address.target_port = choose_free_port()
        successor = start_duplicate(cluster, replaced, snapshot_directory, address.target_port)
        cluster.kill_nodes(*peers)
        cluster.start_nodes(*peers)
        round_number = workload.run_round(cluster)
        successor.kill()
        address.target_port = address.node_port
        cluster.signal_node(replaced, signal.SIGCONT)
        wait_until(lambda: not cluster.get_pid(replaced), "exit of the replaced process")
        assert "another process has run" in (cluster.directory / "nodes" / replaced / "log").read_text()
        cluster.start_nodes(replaced)
        cluster.wait_until_healthy()
        workload.check_output(cluster.fetch_round(round_number))


def test_duplicate_with_an_empty_disk_does_not_join(cluster, workload):
    duplicate = start_duplicate(cluster, list_followers(cluster)[0], None)
    time.sleep(2)
    workload.run_round(cluster)
    assert "Stop the duplicate" in duplicate.kill().stderr
    assert "adding a learner" not in (cluster.directory / "nodes" / cluster.get_leader() / "log").read_text()
    cluster.wait_until_healthy()


def test_wiped_coordinator_rejoins_when_its_configuration_lists_no_other_member(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1)
    round_number = workload.run_round(cluster)
    added_nodes = [add_coordinator(cluster) for _ in range(2)]
    cluster.wait_until_healthy()
    cluster.wipe_disk("coordinator-0")
    cluster.start_nodes("coordinator-0")
    cluster.wait_until_healthy()
    cluster.kill_nodes(added_nodes[0])
    workload.check_output(cluster.fetch_round(round_number))


@pytest.mark.parametrize("role", ["leader", "follower"])
def test_removed_coordinator_can_be_stopped_at_once(cluster, workload, role):
    leader, (follower, rebooting) = cluster.get_leader(), list_followers(cluster)
    removed = leader if role == "leader" else follower
    cluster.kill_nodes(rebooting)
    wait_until(cluster.get_status, "degraded cluster", lambda status: not status["healthy"])
    cluster.run_command("node", "remove", removed).expect_error(EXIT_REFUSED, "no majority")

    cluster.start_nodes(rebooting)
    cluster.wait_until_healthy()
    cluster.run_command("node", "remove", removed).expect_success()
    cluster.kill_nodes(leader, follower, rebooting)
    cluster.start_nodes(*{leader, follower, rebooting} - {removed})
    workload.run_round(cluster)


@pytest.mark.large
def test_outage_of_one_second_keeps_the_leader(start_cluster, workload):
    """The margin is a few hundred milliseconds, so this needs an idle machine."""
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True)
    # As with a round trip of 70 ms, a lost heartbeat is sent again after 0.27, 0.81 and 1.89 s.
    cluster.network.set_retransmission_timeout(270)
    cluster.kill_nodes(*cluster.list_nodes("coordinator"))
    cluster.start_nodes(*cluster.list_nodes("coordinator"))
    cluster.wait_until_healthy()
    leader, leadership_count = cluster.get_leader(), count_leaderships(cluster)
    assert leadership_count > 0
    for _ in range(5):
        cluster.cut_off(leader)
        time.sleep(1)
        cluster.network.heal_partitions()
        time.sleep(3)
    assert count_leaderships(cluster) == leadership_count


@pytest.mark.parametrize("is_one_way", [False, True])
def test_majority_of_five_replaces_a_leader_that_reaches_only_one_peer(start_cluster, workload, is_one_way):
    """A voter that cannot dial the leader answers its pings, but refuses its entries."""
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=5, aggregators=2, isolated=True)
    cluster.wait_until_healthy()
    leader, (stopped, _, *unreachable) = cluster.get_leader(), list_followers(cluster)
    cluster.kill_nodes(stopped)
    cut_links(cluster, leader, unreachable[0])
    if is_one_way:
        cluster.network.cut_link(unreachable[1], cluster.get_listen_ports(leader))
        # A round could commit before that voter ignores the leader.
        wait_until(
            cluster.get_status, "new leader", lambda status: status.get("leader") not in (None, leader), 30
        )
    else:
        cut_links(cluster, leader, unreachable[1])
    workload.run_round(cluster)
    assert cluster.get_leader() != leader

    cluster.network.heal_partitions()
    cluster.start_nodes(stopped)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("blocked_count", [1, 2])
def test_aggregators_that_reach_only_followers_commit(start_cluster, workload, blocked_count):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, isolated=True)
    leader = cluster.get_leader()
    for node in cluster.list_nodes("aggregator")[:blocked_count]:
        cluster.network.cut_link(node, cluster.get_listen_ports(leader))
    workload.run_round(cluster)
    cluster.wait_until_healthy()
    cluster.kill_nodes(leader)
    workload.run_round(cluster)


def test_concurrent_removals_keep_the_last_copy(start_cluster, workload):
    options = {"aggregators": 4, "slices": 1, "copies": 2}
    cluster = start_cluster(workload.model_path, workload.sites, FAILPOINTS_BINARY, **options)
    round_number = workload.run_round(cluster)
    holders = [path.parents[2].name for path in cluster.directory.glob("nodes/*/data/sums/*final*")]
    others = sorted(set(cluster.list_nodes("aggregator")) - set(holders))
    # The others confirm the first removal, but finish no repair.
    cluster.kill_nodes(*others)
    cluster.start_nodes(*others, failpoints="aggregator-before-copy-seal=pause")
    cluster.wait_until_healthy()
    # Both requests wait for a follower, and are then checked together.
    followers = list_followers(cluster)
    for node in followers:
        cluster.signal_node(node, signal.SIGSTOP)
    removals = [cluster.start_command("node", "remove", node) for node in holders]
    time.sleep(0.3)
    for node in followers:
        cluster.signal_node(node, signal.SIGCONT)
    assert sorted(removal.wait_for_exit().exit_code for removal in removals) == [0, EXIT_REFUSED]
    workload.check_output(cluster.fetch_round(round_number))


def test_removal_does_not_count_a_coordinator_that_has_just_stopped(cluster, workload):
    cluster.wait_until_healthy()
    stopped, removed = list_followers(cluster)
    leader, proxy = cluster.get_leader(), DelayProxy(cluster)
    cluster.signal_node(stopped, signal.SIGSTOP)
    proxy.start_command("node", "remove", removed).wait_for_exit().expect_error(EXIT_REFUSED, "no majority")
    assert {leader, removed} <= {node["name"] for node in cluster.get_status()["nodes"]}
    workload.run_round(cluster)


@pytest.mark.parametrize("restarted_role", ["coordinator", ""], ids=["coordinators", "all nodes"])
def test_removed_coordinator_that_wins_the_election_after_a_restart_steps_down(
    start_cluster, workload, restarted_role
):
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY)
    originals, removed = cluster.list_nodes("coordinator"), add_coordinator(cluster)
    coordinators = [*originals, removed]
    cluster.wait_until_healthy()
    cluster.kill_nodes(*coordinators)
    cluster.start_nodes(*coordinators, failpoints="coordinator-before-membership-change=return")
    cluster.run_command("node", "remove", removed, leader_timeout="5s").expect_error(
        EXIT_UNAVAILABLE, "voter"
    )
    # Running aggregators know the address of the removed coordinator, and confirm its state.
    cluster.kill_nodes(*cluster.list_nodes(restarted_role))
    cluster.spawn_nodes(originals, failpoints="coordinator-before-campaign=sleep(4000)")
    cluster.spawn_nodes([removed, *cluster.list_nodes("aggregator")])
    workload.run_round(cluster)


def test_deposed_leader_does_not_refuse_an_aggregator_that_its_successor_added(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, aggregators=2)
    deposed = cluster.get_leader()
    ports = {node: cluster.get_listen_ports(node) for node in cluster.list_nodes("coordinator")}
    cluster.signal_node(deposed, signal.SIGSTOP)
    for peer in ports.keys() - {deposed}:
        cluster.network.cut_link(peer, ports[deposed])
        cluster.network.cut_link(deposed, ports[peer])
    (added,) = cluster.run_command("node", "add", cluster.directory).expect_success()["nodes"]
    cluster.wipe_disk(added)
    host, port = get_node_address(cluster, deposed)
    path = cluster.directory / "nodes" / added / "config.toml"
    path.write_text(re.sub(r"coordinators = \[[^]]*]", f'coordinators = ["{host}:{port}"]', path.read_text()))
    aggregator = cluster.spawn("aggregator", "--config", path, name=added)
    wait_until(lambda: any(cluster.get_data_directory(added).iterdir()), "start of the aggregator")
    cluster.signal_node(deposed, signal.SIGCONT)
    log_path = cluster.directory / "nodes" / deposed / "log"
    wait_until(lambda: "no longer leading" in log_path.read_text(), "end of the leadership")
    cluster.network.heal_partitions()
    assert aggregator.is_running(), aggregator.wait_for_exit().stdout
    cluster.wait_until_healthy()
