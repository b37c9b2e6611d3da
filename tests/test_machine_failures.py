"""The failure table's rows about aggregators and coordinators."""

import fcntl
import json
import random
import signal
import time

import pytest

from tests.faults.stored_sums import list_holder_pairs
from tests.support.command import EXIT_ABORTED, wait_until
from tests.support.disks import flip_bit, flip_bits, restore_disk, save_disk
from tests.support.network import DIRECTIONS
from tests.support.workload import Workload

SITE_TIMEOUT_SECONDS = 8


@pytest.fixture
def workload(tmp_path):
    return Workload(tmp_path / "updates", range(1, 7), element_count=2_000_003)


@pytest.fixture
def create_cluster(start_cluster, workload):
    def create_with_options(**options):
        options = {"site_timeout": f"{SITE_TIMEOUT_SECONDS}s", **options}
        return start_cluster(workload.model_path, workload.sites, **options)

    return create_with_options


def start_half_accepted_round(cluster, workload, **options):
    """Returns once sites 1 and 2 are accepted and offline, and the others are uploading."""
    round_number = cluster.open_round(pass_size=1, **options)
    submits = workload.start_submits(cluster, round_number, [1, 2], until="accepted")
    for submit in submits.values():
        submit.wait_for_exit().expect_success()
    submits |= workload.start_submits(cluster, round_number, [3, 4, 5, 6], max_rate=workload.get_rate(4))
    cluster.wait_for_offers(round_number, workload.sites)
    submits[3].wait_for_bytes_sent(workload.update_bytes / 4)
    return round_number, submits


def fail_node(cluster, node, fault):
    if fault == "kill":
        cluster.kill_nodes(node)
    elif fault == "pause":
        cluster.signal_node(node, signal.SIGSTOP)
    else:
        cluster.cut_off(node, fault)


def damage_disk(cluster, node, damage, snapshot_directory):
    cluster.kill_nodes(node)
    if damage == "empty":
        cluster.wipe_disk(node)
    elif damage == "old":
        restore_disk(cluster, node, snapshot_directory)
    else:
        flip_bits(cluster.get_data_directory(node), random.Random(1))
    cluster.start_nodes(node)


@pytest.mark.parametrize("fault", ["kill", "pause", *DIRECTIONS])
@pytest.mark.parametrize("role", ["aggregator", "leader"])
def test_round_commits_without_one_machine(create_cluster, workload, role, fault):
    cluster = create_cluster(isolated=fault in DIRECTIONS)
    round_number, submits = start_half_accepted_round(cluster, workload)
    fail_node(cluster, cluster.get_leader() if role == "leader" else "aggregator-1", fault)
    workload.check_commit(cluster, round_number, submits)
    workload.run_round(cluster)


@pytest.mark.parametrize("slices", [None, 3], ids=["default", "one slice each and a spare"])
def test_sites_resend_only_the_lost_slices(create_cluster, workload, slices):
    cluster = create_cluster(slices=slices, spool_limit="0B")
    round_number, submits = start_half_accepted_round(cluster, workload)
    submits[3].wait_for_bytes_sent(0.7 * workload.update_bytes)
    cluster.wipe_disk("aggregator-1")
    workload.check_commit(cluster, round_number, submits)
    assert submits[3].get_bytes_sent() <= 1.4 * workload.update_bytes


def test_drained_aggregator_can_be_removed_mid_round(create_cluster, workload):
    cluster = create_cluster()
    first_round = workload.run_round(cluster)
    round_number, submits = start_half_accepted_round(cluster, workload)
    cluster.run_command("node", "drain", "aggregator-0").expect_success()
    workload.check_commit(cluster, round_number, submits)
    wait_until(
        lambda: cluster.run_command("node", "remove", "aggregator-0"),
        "removal",
        lambda result: not result.exit_code,
    )
    cluster.kill_nodes("aggregator-0")
    cluster.wait_until_healthy()
    cluster.kill_nodes("aggregator-1")
    for committed_round in (first_round, round_number):
        workload.check_output(cluster.fetch_round(committed_round))


@pytest.mark.parametrize("other_node", ["aggregator-1", "aggregator-2"])
def test_drain_under_load_leaves_two_copies_elsewhere(create_cluster, workload, other_node):
    """When `--wait` returns, the drained disk and one more machine fail at once, before any repair."""
    cluster = create_cluster(aggregators=3)
    committed_rounds = [workload.run_round(cluster) for _ in range(3)]
    output_path = cluster.get_output_path()
    fetch = cluster.start_command("fetch", output_path, site=1, round=1, max_rate=workload.get_rate(10))
    round_number, submits = start_half_accepted_round(cluster, workload)
    cluster.run_command("node", "drain", "aggregator-0", "--wait").expect_success()
    cluster.kill_nodes("aggregator-0", other_node)
    cluster.wipe_disk("aggregator-0")
    for committed_round in committed_rounds:
        workload.check_output(cluster.fetch_round(committed_round))
    fetch.wait_for_exit().expect_success()
    workload.check_output(output_path)
    cluster.wipe_disk(other_node)
    cluster.start_nodes(other_node)
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("is_operator_blocked", [False, True], ids=["sites", "sites and operator"])
def test_leader_whose_public_address_is_blocked_hands_over(create_cluster, workload, is_operator_blocked):
    cluster = create_cluster(isolated=True)
    leader = cluster.get_leader()
    # No leader hands over within 3 s of its election, and the sites can finish through relays in that time.
    time.sleep(3)
    for name in [f"site-{site}" for site in workload.sites] + ["operator"] * is_operator_blocked:
        cluster.network.cut_link(name, cluster.get_listen_ports(leader))
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number)
    wait_until(cluster.get_leader, "another leader", lambda name: name != leader)
    workload.check_commit(cluster, round_number, submits)


def test_one_blocked_site_does_not_depose_a_leader_that_serves_another(create_cluster, workload):
    cluster = create_cluster(isolated=True)
    round_number = cluster.open_round([1, 2])
    workload.start_submit(cluster, 1, round_number)
    cluster.wait_for_offers(round_number, [1])
    leader = cluster.get_leader()
    cluster.network.cut_link("site-2", cluster.get_listen_ports(leader))
    workload.start_submit(cluster, 2, round_number, leader_timeout="15s").wait_for_exit()
    assert "hands over" not in (cluster.directory / "nodes" / leader / "log").read_text()


@pytest.mark.parametrize("node", ["aggregator-0", "coordinator-0"])
def test_start_directly_after_a_kill_leaves_the_node_running(create_cluster, workload, node):
    """The killed process may still hold its lock and its port."""
    cluster = create_cluster()
    for _ in range(5):
        workload.run_round(cluster)
        killed_pid = cluster.get_pid(node)
        cluster.signal_node(node, signal.SIGKILL)
        cluster.start_nodes(node)
        assert cluster.get_pid(node) not in (None, killed_pid)


@pytest.mark.parametrize("node", ["aggregator-0", "coordinator-0"])
def test_start_outlasts_a_process_that_is_slow_to_exit(create_cluster, workload, node):
    """The test holds the lock on the `pid` file, as a killed process does during an uninterruptible write."""
    cluster = create_cluster()
    cluster.kill_nodes(node)
    with (cluster.directory / "nodes" / node / "pid").open() as pid_file:
        fcntl.flock(pid_file, fcntl.LOCK_EX)
        (start,) = cluster.spawn_nodes([node])
        time.sleep(2)
    start.wait_for_exit().expect_success()
    assert cluster.get_pid(node) is not None
    workload.run_round(cluster)


def test_committed_round_survives_the_loss_of_any_aggregator(create_cluster, workload):
    cluster = create_cluster()
    for node in cluster.list_nodes("aggregator"):
        round_number = cluster.run_round(workload.paths, workload.weights)
        cluster.kill_nodes(node)
        workload.check_output(cluster.fetch_round(round_number))
        cluster.start_nodes(node)


@pytest.mark.parametrize("slices", [1, 2])
def test_idle_spares_take_over_from_every_owner(create_cluster, workload, slices):
    cluster = create_cluster(aggregators=5, slices=slices)
    workload.run_round(cluster)
    nodes = cluster.run_command("status").expect_success()["nodes"]
    owners = [node["name"] for node in nodes if node["slice_count"] > 0]
    assert len(owners) == slices
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(4))
    cluster.wait_for_offers(round_number, submits)
    cluster.kill_nodes(*owners)
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("node", ["aggregator-0", "aggregator-1"])
def test_two_aggregators_finish_after_one_restarts_mid_round(create_cluster, workload, node):
    cluster = create_cluster(aggregators=2)
    round_number = cluster.open_round(pass_size=1)
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(4))
    cluster.wait_for_offers(round_number, submits)
    cluster.kill_nodes(node)
    cluster.start_nodes(node)
    workload.check_commit(cluster, round_number, submits)
    cluster.kill_nodes(node)
    workload.check_output(cluster.fetch_round(round_number))


def test_owner_replaces_a_base_that_is_damaged_mid_round(create_cluster, workload):
    cluster = create_cluster()
    round_number = cluster.open_round(pass_size=1)
    submits = workload.start_submits(cluster, round_number, [1, 2], until="accepted")
    for submit in submits.values():
        submit.wait_for_exit().expect_success()
    # Only the content is damaged, so the next pass is the first to notice.
    base_paths = list(cluster.get_data_directory("aggregator-0").glob("sums/*-partial-*"))
    for path in base_paths:
        flip_bit(path, path.stat().st_size // 8 * 4 + 2, 6)
    submits |= workload.start_submits(cluster, round_number, [3, 4, 5, 6])
    workload.check_commit(cluster, round_number, submits)
    assert "deleting a damaged sum" in (cluster.directory / "nodes/aggregator-0/log").read_text()


def test_round_waits_for_a_second_machine(create_cluster, workload):
    cluster = create_cluster(aggregators=2)
    cluster.kill_nodes("aggregator-1")
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number)
    cluster.wait_for_offers(round_number, submits)
    time.sleep(2 * SITE_TIMEOUT_SECONDS)
    shown = cluster.show_round(round_number)
    assert (shown["state"], shown["accepted"], shown["refused"]) == ("closed", [], [])
    cluster.start_nodes("aggregator-1")
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("damage", ["empty", "old", "corrupt"])
def test_repair_restores_two_copies_after_each_damaged_disk(create_cluster, workload, damage):
    cluster = create_cluster(aggregators=3)
    snapshots = {node: save_disk(cluster, node) for node in cluster.list_nodes("aggregator")}
    committed_round = workload.run_round(cluster)
    round_number, submits = start_half_accepted_round(cluster, workload)
    for node, snapshot_directory in snapshots.items():
        damage_disk(cluster, node, damage, snapshot_directory)
        workload.check_output(cluster.fetch_round(committed_round))
        workload.check_commit(cluster, round_number, submits)
        cluster.wait_until_healthy()


@pytest.mark.parametrize("trigger", ["restart", "scrub"])
def test_corruption_is_repaired_without_a_reader(create_cluster, workload, trigger):
    cluster = create_cluster(aggregators=2)
    round_number = cluster.run_round(workload.paths, workload.weights)

    def list_results():
        return list(cluster.get_data_directory("aggregator-0").glob("sums/*-final-*"))

    flipped_bits = [flip_bit(path, path.stat().st_size // 2) for path in list_results()]
    assert flipped_bits
    if trigger == "restart":
        cluster.kill_nodes("aggregator-0")
        cluster.start_nodes("aggregator-0")
    wait_until(lambda: not any(bit.is_present() for bit in flipped_bits), "deletion of the damaged files")
    wait_until(list_results, "new copies", lambda paths: len(paths) == len(flipped_bits))
    cluster.wait_until_healthy()
    cluster.wipe_disk("aggregator-1")
    workload.check_output(cluster.fetch_round(round_number))


def test_reader_gets_an_error_when_every_copy_is_corrupt(create_cluster, workload):
    cluster = create_cluster()
    round_number = workload.run_round(cluster)
    cluster.wait_for_third_copies()
    for node in cluster.list_nodes("aggregator"):
        flip_bits(cluster.get_data_directory(node), random.Random(1))
    output_path = cluster.get_output_path()
    result = cluster.run_command("fetch", output_path, round=round_number)
    assert result.exit_code > 0, result
    result.expect_error(result.exit_code, "slice")
    assert not output_path.exists()


def test_round_waits_while_both_holders_are_unreachable(create_cluster, workload):
    cluster = create_cluster()
    round_number, submits = start_half_accepted_round(cluster, workload, cutoff="20s", deadline="20s")
    stopped_nodes = cluster.list_nodes("aggregator")[1:]
    cluster.kill_nodes(*stopped_nodes)
    time.sleep(25)
    assert cluster.show_round(round_number)["state"] == "closed"
    cluster.start_nodes(*stopped_nodes)
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_schedule_continues_while_both_holders_stay_down(create_cluster, workload, fault):
    cluster = create_cluster()
    round_number, submits = start_half_accepted_round(cluster, workload)
    cluster.run_command("schedule", "set", every="1s", cutoff="2m", deadline="20m").expect_success()
    # A stopped site keeps the round from committing before the fault.
    submits[6].send_signal(signal.SIGSTOP)
    for node in wait_until(lambda: list_holder_pairs(cluster, round_number), "a slice with two holders")[0]:
        fail_node(cluster, node, fault)
    submits[6].send_signal(signal.SIGCONT)
    submits[6].wait_for_exit().expect_error(EXIT_ABORTED, "no holder of slice")
    cluster.run_command("round", "next", after=round_number).expect_success()
    workload.check_commit(cluster, round_number + 1, workload.start_submits(cluster, round_number + 1))


def test_round_aborts_when_both_copies_are_lost(create_cluster, workload):
    cluster = create_cluster()
    round_number, submits = start_half_accepted_round(cluster, workload)
    aggregators = cluster.list_nodes("aggregator")
    cluster.kill_nodes(*aggregators)
    for node in aggregators:
        cluster.wipe_disk(node)
    cluster.start_nodes(*aggregators)
    submits[6].wait_for_exit().expect_error(EXIT_ABORTED, "lost")
    workload.start_submit(cluster, 1, round_number).wait_for_exit().expect_error(EXIT_ABORTED)
    assert workload.run_round(cluster) == round_number + 1


@pytest.mark.parametrize("outage_seconds", [20, pytest.param(300, marks=pytest.mark.large)])
def test_sites_finish_unattended_after_a_coordinator_outage(create_cluster, workload, outage_seconds):
    cluster = create_cluster()
    output_path = cluster.get_output_path()
    fetch = cluster.start_command("fetch", output_path, site=1, after=workload.run_round(cluster))
    round_number, submits = start_half_accepted_round(cluster, workload, cutoff="20s", deadline="20s")
    cluster.kill_nodes(*cluster.list_nodes("coordinator"))
    time.sleep(outage_seconds)
    cluster.start_nodes(*cluster.list_nodes("coordinator"))
    workload.check_commit(cluster, round_number, submits)
    assert fetch.wait_for_exit().expect_success()["round"] == round_number
    workload.check_output(output_path)


@pytest.mark.parametrize("spool_limit", ["0B", "1GB"])
def test_round_survives_a_whole_cluster_restart(create_cluster, workload, spool_limit):
    cluster = create_cluster(spool_limit=spool_limit)
    first_round = workload.run_round(cluster)
    round_number, submits = start_half_accepted_round(cluster, workload)
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.start_nodes(*cluster.list_nodes())
    workload.check_commit(cluster, round_number, submits)
    workload.check_output(cluster.fetch_round(first_round))


@pytest.mark.parametrize("damage", ["empty", "old", "corrupt"])
def test_each_coordinator_in_turn_recovers_from_a_damaged_disk(create_cluster, workload, damage):
    cluster = create_cluster()
    snapshots = {node: save_disk(cluster, node) for node in cluster.list_nodes("coordinator")}
    for index, (node, snapshot_directory) in enumerate(snapshots.items()):
        assert workload.run_round(cluster) == index + 1
        damage_disk(cluster, node, damage, snapshot_directory)
        cluster.wait_until_healthy()
    cluster.kill_nodes(cluster.get_leader())
    workload.check_output(cluster.fetch_round(1))
    assert workload.run_round(cluster) == 4


@pytest.mark.parametrize("damage", ["empty", "old"])
def test_majority_without_the_entry_does_not_undo_a_commit(create_cluster, workload, damage):
    """Only `intact` stores round 1. The other two are a majority, and must wait for it."""
    cluster = create_cluster()
    intact, damaged, lagging = cluster.list_nodes("coordinator")
    snapshot_directory = save_disk(cluster, damaged)
    cluster.signal_node(lagging, signal.SIGSTOP)
    round_number = workload.run_round(cluster)
    cluster.kill_nodes(intact, damaged, lagging)
    if damage == "empty":
        cluster.wipe_disk(damaged)
    else:
        restore_disk(cluster, damaged, snapshot_directory)
    starts = cluster.spawn_nodes([damaged, lagging])

    time.sleep(10)
    status = cluster.get_status()
    assert not status.get("leader"), status
    assert "--trust-disk" in json.dumps(status), status
    cluster.start_nodes(intact)
    for start in starts:
        start.wait_for_exit()
    workload.check_output(cluster.fetch_round(round_number))
    assert workload.run_round(cluster) == round_number + 1
