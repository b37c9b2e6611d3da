"""Which reports let restarted or restored coordinators answer, and which changes they confirm."""

import contextlib
import socket
import time

import pytest

from tests.support.cluster import Cluster
from tests.support.command import EXIT_REFUSED, EXIT_UNAVAILABLE, wait_until
from tests.support.disks import restore_disk, save_disk
from tests.support.recovery import (
    fail_metadata_writes,
    recover_after_all_reports,
    restore_block_snapshots,
    restore_coordinators,
    save_coordinators,
    wait_for_silent_aggregators,
    wait_for_stored_actions,
    wait_for_warning,
)
from tests.support.workload import Workload
from tests.test_backup import create_backup, publish_rounds, restore_backup
from tests.test_deploy import run_init


def expect_no_answer(cluster):
    """The timeout is twice the time after which restarted coordinators continue without an aggregator."""
    cluster.run_command("round", "list", site=1, leader_timeout="4s").expect_error(EXIT_UNAVAILABLE)


@pytest.mark.parametrize("source", ["backup", "directories"])
def test_restored_coordinators_wait_for_the_only_aggregator_that_knows_an_added_one(
    start_cluster, workload, source
):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=3)
    backup_path, snapshots = create_backup(cluster), save_coordinators(cluster)
    stale_nodes = cluster.list_nodes("aggregator")[:2]
    stale_disk = save_disk(cluster, stale_nodes[1])
    cluster.kill_nodes(stale_nodes[0])
    cluster.run_command("node", "remove", stale_nodes[0], force=True).expect_success()
    # The other one must run until here, because one of three failure domains confirms no removal.
    restore_disk(cluster, stale_nodes[1], stale_disk)
    cluster.run_command("node", "add", cluster.directory).expect_success()
    workload.run_round(cluster)
    cluster.kill_nodes(*cluster.list_nodes())
    for node, snapshot_directory in snapshots.items():
        if source == "backup":
            restore_backup(cluster, backup_path, node, "--replace").expect_success()
        else:
            restore_disk(cluster, node, snapshot_directory)
    cluster.start_nodes(*snapshots, *stale_nodes)
    expect_no_answer(cluster)

    cluster.spawn_nodes(["aggregator-2"])
    wait_for_silent_aggregators(cluster, ["aggregator-3"])
    cluster.spawn_nodes(["aggregator-3"])
    assert recover_after_all_reports(cluster)["latest_committed_round"] == 1
    assert workload.run_round(cluster) == 2


def test_recover_waits_for_an_added_aggregator_whose_registration_is_lost(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2)
    snapshots = save_coordinators(cluster)
    cluster.run_command("node", "add", cluster.directory).expect_success()
    cluster.kill_nodes("aggregator-2")
    restore_coordinators(cluster, snapshots)
    wait_for_silent_aggregators(cluster, ["aggregator-2"])


class Deployment:
    """A cluster that `init` wrote, with the coordinator `c`. Each node has its own loopback address."""

    def __init__(self, cluster, workload, port):
        self.cluster, self.port, self.names = cluster, port, ["c", "a0", "a1"]
        run_init(cluster.directory, self.build_inventory(), workload, "--sites", "1-4").expect_success()

    def get_role(self, name):
        return "coordinator" if name == "c" else "aggregator"

    def build_inventory(self):
        return "".join(
            f'[[{self.get_role(name)}]]\nname = "{name}"\naddress = "127.0.9.{index}:{self.port}"\n'
            f'listen = "127.0.9.{index}:{self.port}"\nmonitor_listen = "127.0.10.{index}:{self.port}"\n'
            for index, name in enumerate(self.names, 1)
        )

    def start_nodes(self, *names):
        directory = self.cluster.directory / "nodes"
        return [
            self.cluster.spawn(self.get_role(name), "--config", directory / name / "config.toml")
            for name in names
        ]

    def add_aggregators(self, *names):
        self.names += names
        path = self.cluster.directory.with_suffix(".toml")
        path.write_text(self.build_inventory())
        self.cluster.run_command("node", "add", self.cluster.directory, inventory=path).expect_success()


@pytest.fixture
def deployment(tmp_path, workload):
    with (
        socket.create_server(("127.0.0.1", 0)) as reservation,
        contextlib.closing(Cluster(tmp_path / "cluster")) as cluster,
    ):
        yield Deployment(cluster, workload, reservation.getsockname()[1])


def test_coordinator_on_an_unused_directory_waits_for_every_aggregator(deployment, workload):
    deployment.start_nodes("c")
    for name in ("a0", "a1"):
        expect_no_answer(deployment.cluster)
        deployment.start_nodes(name)
    assert workload.run_round(deployment.cluster) == 1


def test_restart_needs_no_head_of_aggregators_that_have_never_run(deployment, workload):
    coordinator, *_ = deployment.start_nodes(*deployment.names)
    deployment.cluster.wait_until_healthy()
    deployment.add_aggregators("a2", "a3")
    coordinator.kill()
    deployment.start_nodes("c", "a2", "a3")
    assert workload.run_round(deployment.cluster) == 1


def test_restart_waits_for_silent_aggregators_whose_registration_a_snapshot_may_lack(deployment):
    coordinator, *_ = deployment.start_nodes(*deployment.names)
    deployment.cluster.wait_until_healthy()
    deployment.add_aggregators("a2", "a3")
    coordinator.kill()
    deployment.start_nodes("c")
    expect_no_answer(deployment.cluster)


def test_upgrade_of_the_leader_needs_no_report_of_a_dead_aggregator(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1)
    cluster.kill_nodes("aggregator-0", "coordinator-0")
    # Release 0.3.0 writes neither file.
    for name in ("anchor", "fingerprint"):
        (cluster.get_data_directory("coordinator-0") / "raft" / name).unlink()
    cluster.start_nodes("coordinator-0")
    assert workload.run_round(cluster) == 1


def test_added_aggregator_does_not_confirm_its_own_addition(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2)
    for node in cluster.list_nodes("aggregator"):
        cluster.wipe_disk(node)
    cluster.run_command("node", "add", cluster.directory, leader_timeout="1s").expect_error(EXIT_UNAVAILABLE)
    cluster.start_command("node", "add", cluster.directory)
    wait_until(lambda: cluster.get_pid("aggregator-2"), "start of the added aggregator")
    cluster.run_command("site", "revoke", 4, leader_timeout="6s").expect_error(EXIT_UNAVAILABLE)
    cluster.start_nodes("aggregator-0")
    cluster.run_command("model", "publish", workload.model_path).expect_success()


@pytest.mark.parametrize("is_local_start", [False, True])
def test_aggregator_that_the_restored_log_does_not_list_suspends_it(start_cluster, workload, is_local_start):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2)
    snapshots = save_coordinators(cluster)
    cluster.kill_nodes("aggregator-0")
    cluster.run_command("node", "add", cluster.directory).expect_success()
    workload.run_round(cluster)
    cluster.kill_nodes(*cluster.list_nodes())
    restore_coordinators(cluster, snapshots)
    cluster.spawn_nodes(["aggregator-0"])
    cluster.run_command("recover", "--skip-silent").expect_success()
    if is_local_start:
        cluster.start_nodes("aggregator-2")
        assert cluster.get_pid("aggregator-2")
    else:
        cluster.spawn("aggregator", "--config", cluster.directory / "nodes/aggregator-2/config.toml")
    wait_for_warning(cluster, "suspended")
    cluster.spawn_nodes(["aggregator-1"])
    recover_after_all_reports(cluster)
    workload.check_output(cluster.fetch_round(1))


def test_stored_rounds_stay_readable_while_a_change_is_unconfirmed(cluster, workload):
    round_number = workload.run_round(cluster)
    with fail_metadata_writes(cluster, cluster.list_nodes("aggregator")):
        cluster.run_command("round", "pin", round_number, leader_timeout="1s").expect_error(EXIT_UNAVAILABLE)
        workload.check_output(cluster.fetch_round(round_number, site=1))


def test_empty_disks_in_two_domains_confirm_no_restart(cluster, workload):
    workload.run_round(cluster)
    coordinators, wiped_nodes = cluster.list_nodes("coordinator"), cluster.list_nodes("aggregator")[2:]
    cluster.kill_nodes(*coordinators)
    for node in wiped_nodes:
        cluster.wipe_disk(node)
    cluster.start_nodes(*coordinators, *wiped_nodes)
    expect_no_answer(cluster)
    cluster.run_command("recover", "--skip-silent", "--trust-disks").expect_success()
    assert workload.run_round(cluster) == 2


def test_recover_counts_an_empty_disk_as_silent(cluster, workload):
    snapshots = save_coordinators(cluster)
    workload.run_round(cluster)
    cluster.kill_nodes(*snapshots)
    cluster.wipe_disk("aggregator-0")
    restore_coordinators(cluster, snapshots)
    cluster.spawn_nodes(["aggregator-0"])
    wait_for_silent_aggregators(cluster, ["aggregator-0 on its earlier disk"])
    assert cluster.run_command("recover", "--skip-silent").expect_success()["action_gaps_at_ms"]
    assert cluster.run_command("fetch", cluster.get_output_path()).expect_success()["round"] == 1
    cluster.wait_until_healthy()


def test_rounds_of_aggregators_that_stop_after_their_report_are_not_discarded(cluster, workload):
    stale_nodes, holders = cluster.list_nodes("aggregator")[:2], cluster.list_nodes("aggregator")[2:]
    snapshots = save_coordinators(cluster)
    publish_rounds(cluster, workload.model_path, 1)
    wait_for_stored_actions(cluster, stale_nodes[0])
    cluster.kill_nodes(*stale_nodes)
    workload.run_round(cluster)
    restore_coordinators(cluster, snapshots)
    wait_for_silent_aggregators(cluster, stale_nodes)
    cluster.kill_nodes(*holders)
    cluster.start_nodes(*stale_nodes)
    cluster.run_command("recover", "--discard-unrecoverable").expect_error(EXIT_REFUSED, *holders)
    cluster.spawn_nodes(holders)
    recover_after_all_reports(cluster)
    workload.check_output(cluster.fetch_round(2))


def test_refusal_names_every_round_that_would_be_discarded(cluster, workload):
    snapshots = save_coordinators(cluster)
    publish_rounds(cluster, workload.model_path, 3)
    restore_coordinators(cluster, snapshots)
    wait_for_warning(cluster, "suspended")
    for path in cluster.directory.glob("nodes/*/data/metadata/round-[12]"):
        path.unlink()
    message = wait_until(
        lambda: cluster.run_command("recover").expect_error(EXIT_REFUSED)["message"],
        "report of every aggregator",
        lambda message: "have not reported" not in message,
    )
    assert message.endswith("these rounds: 1, 2")


def test_coordinator_that_was_removed_since_the_backup_leads_the_recovery(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=2, aggregators=2)
    backup_path, coordinators = create_backup(cluster), cluster.list_nodes("coordinator")
    # The first of the restored coordinators campaigns first.
    cluster.run_command("node", "remove", coordinators[0]).expect_success()
    workload.run_round(cluster)
    cluster.kill_nodes(*coordinators)
    for node in coordinators:
        restore_backup(cluster, backup_path, node, "--replace").expect_success()
    cluster.start_nodes(*coordinators)
    recover_after_all_reports(cluster)
    workload.check_output(cluster.fetch_round(1))
    assert workload.run_round(cluster) == 2


def test_no_change_is_confirmed_before_an_aggregator_has_stored_it(cluster, workload):
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [1, 2, 3])
    cluster.wait_for_offers(round_number, submits)
    with fail_metadata_writes(cluster, cluster.list_nodes("aggregator")):
        submits |= workload.start_submits(cluster, round_number, [4])
        wait_until(lambda: cluster.get_status().get("latest_committed_round"), "commit")
        for arguments in [("round", "wait", round_number), ("round", "pin", round_number)]:
            cluster.run_command(*arguments, leader_timeout="1s").expect_error(EXIT_UNAVAILABLE)
        wait_for_warning(cluster, "unconfirmed")
        assert all(submit.is_running() for submit in submits.values())
    workload.check_commit(cluster, round_number, submits)


def test_restart_of_the_leader_needs_no_report_of_dead_aggregators(cluster, workload):
    cluster.kill_nodes(*cluster.list_nodes("aggregator")[:2])
    for _ in range(4):
        leader = cluster.get_leader()
        cluster.kill_nodes(leader)
        # It then campaigns after the followers' lease has expired, and before they do.
        time.sleep(0.9)
        cluster.start_nodes(leader)
        wait_until(
            lambda: [node["state"] for node in cluster.run_command("node", "list").expect_success()["nodes"]],
            "three coordinators and two aggregators",
            lambda states: states.count("up") == 5,
        )
    assert workload.run_round(cluster) == 1


@pytest.mark.parametrize("restore", [restore_coordinators, restore_block_snapshots])
@pytest.mark.parametrize("role", ["follower", "leader"])
def test_two_old_disks_and_a_coordinator_that_missed_a_change_do_not_resume(
    start_cluster, workload, role, restore
):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, isolated=True)
    cluster.wait_until_healthy()
    leader = cluster.get_leader()
    survivor = leader if role == "leader" else min(set(cluster.list_nodes("coordinator")) - {leader})
    snapshots = save_coordinators(cluster)
    del snapshots[survivor]
    cluster.run_command("site", "add", 9).expect_success()
    cluster.wait_until_healthy()
    cluster.kill_nodes("aggregator-0")
    cluster.cut_off(survivor)
    wait_for_warning(cluster, survivor)
    cluster.run_command("site", "revoke", 1).expect_success()
    cluster.kill_nodes("aggregator-1")
    restore(cluster, snapshots)
    # The kernel would otherwise deliver the revocation from the send buffer of the killed leader.
    cluster.network.reset_connections(cluster.get_listen_ports(survivor))
    cluster.network.heal_partitions()
    cluster.start_nodes("aggregator-0")
    expect_no_answer(cluster)
    cluster.spawn_nodes(["aggregator-1"])
    recover_after_all_reports(cluster)
    cluster.run_command("round", "list", site=1).expect_error(EXIT_REFUSED, "revoked")


@pytest.mark.parametrize("restore", [restore_coordinators, restore_block_snapshots])
def test_uncommitted_entries_of_a_deposed_leader_do_not_hide_lost_changes(start_cluster, tmp_path, restore):
    workload = Workload(tmp_path / "workload", range(1, 17), element_count=1000)
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, isolated=True)
    round_number = cluster.open_round()
    cluster.wait_until_healthy()
    snapshots, survivor = save_coordinators(cluster), cluster.get_leader()
    del snapshots[survivor]
    # Heartbeats pass, so the leader appends offers that no follower receives.
    for node in snapshots:
        cluster.network.drop_large_link_packets(survivor, cluster.get_listen_ports(node), 400)
    submits = workload.start_submits(cluster, round_number)
    time.sleep(2)
    for submit in submits.values():
        submit.kill()
    cluster.cut_off(survivor)
    cluster.run_command("site", "revoke", 1).expect_success()
    restore(cluster, snapshots)
    cluster.network.reset_connections(cluster.get_listen_ports(survivor))
    cluster.network.heal_partitions()
    recover_after_all_reports(cluster)
    cluster.run_command("round", "list", site=1).expect_error(EXIT_REFUSED, "revoked")
    assert cluster.show_round(round_number)["state"] == "aborted"
    cluster.wait_until_healthy()


def test_restore_does_not_undo_a_confirmed_decline(cluster):
    round_number = cluster.open_round()
    snapshots = save_coordinators(cluster)
    cluster.run_command("round", "decline", round_number, site=1).expect_success()
    cluster.kill_nodes(*cluster.list_nodes())
    restore_coordinators(cluster, snapshots)
    cluster.spawn_nodes(cluster.list_nodes("aggregator"))
    expect_no_answer(cluster)
    recover_after_all_reports(cluster)
    assert cluster.show_round(round_number)["state"] == "aborted"


def test_recovery_ends_a_timeline_that_no_aggregator_has_stored(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    snapshots = save_coordinators(cluster)
    round_number = workload.run_round(cluster)
    with fail_metadata_writes(cluster, cluster.list_nodes("aggregator")):
        cluster.kill_nodes(*snapshots)
        cluster.spawn_nodes(list(snapshots))
        wait_until(
            lambda: [node["state"] for node in cluster.get_status().get("nodes", [])],
            "registrations on the new timeline",
            lambda states: states == ["up"] * 3,
        )
        cluster.kill_nodes(*snapshots)
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    cluster.wait_until_healthy()
    workload.check_output(cluster.fetch_round(round_number))


def test_one_of_three_failure_domains_confirms_nothing_after_a_recovery(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=3)
    snapshots = save_coordinators(cluster)
    workload.run_round(cluster)
    cluster.kill_nodes("aggregator-0")
    restore_coordinators(cluster, snapshots)
    wait_for_silent_aggregators(cluster, ["aggregator-0"])
    recover_after_all_reports(cluster, "--skip-silent")
    cluster.run_command("site", "revoke", 4).expect_success()
    cluster.kill_nodes("aggregator-1")
    result = cluster.run_command("site", "revoke", 3, leader_timeout="4s")
    assert result.exit_code == EXIT_UNAVAILABLE


def expect_site_error(cluster, text):
    wait_until(
        lambda: cluster.run_command("round", "list", site=1, leader_timeout="1s").expect_error(
            EXIT_UNAVAILABLE
        ),
        f"error with {text!r}",
        lambda error: text in error["message"] and "`shardfold status`" in error["message"],
    )


def test_site_is_told_that_a_restarted_coordinator_waits_for_the_others(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=3, aggregators=2)
    stopped, restarted = set(cluster.list_nodes("coordinator")) - {cluster.get_leader()}
    cluster.kill_nodes(stopped, restarted)
    cluster.spawn_nodes([restarted])
    expect_site_error(cluster, "has restarted, and votes once enough other coordinators run")
    cluster.start_nodes(stopped)
    workload.run_round(cluster)


def test_site_is_told_that_restarted_coordinators_wait_for_aggregators(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    cluster.kill_nodes("aggregator-0", "coordinator-0")
    cluster.start_nodes("coordinator-0")
    expect_site_error(cluster, "have restarted, and answer once enough aggregators run")
