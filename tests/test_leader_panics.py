"""A panic whose cause is in the replicated state or in a request ends no coordinator."""

import pytest

from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, EXIT_UNAVAILABLE, FAILPOINTS_BINARY, wait_until
from tests.support.recovery import (
    read_head,
    recover_after_all_reports,
    restore_coordinators,
    save_coordinators,
    wait_for_warning,
)


@pytest.fixture
def cluster(start_cluster, workload):
    """Has committed round 1."""
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY, aggregators=2)
    workload.run_round(cluster)
    return cluster


def restart_coordinators(cluster, failpoints=None):
    coordinators = cluster.list_nodes("coordinator")
    cluster.kill_nodes(*coordinators)
    cluster.start_nodes(*coordinators, failpoints=failpoints)


def check_first_round(cluster, workload):
    workload.check_output(cluster.fetch_round(1))
    assert all(map(cluster.get_pid, cluster.list_nodes()))


def test_recovered_round_with_a_quorum_and_an_outage_takes_requests(cluster, workload):
    snapshots = save_coordinators(cluster)
    round_number = cluster.open_round(quorum=2, grace="1s")
    restart_coordinators(cluster)
    workload.start_submits(cluster, round_number, [1, 2], max_rate="1kB/s")
    wait_until(
        lambda: [
            read_head(cluster, node)["live_round"]["quorum"] for node in cluster.list_nodes("aggregator")
        ],
        "stored grace",
        lambda quorums: all(quorum["grace"] for quorum in quorums),
    )
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)

    cluster.run_command("round", "decline", round_number, site=3).expect_error(EXIT_REFUSED, "not invited")
    for verb in ("abort", "cutoff", "unpin"):
        assert cluster.run_command("round", verb, round_number).expect_success()["state"] == "aborted"
    check_first_round(cluster, workload)


def test_entry_that_panics_is_not_logged(cluster, workload):
    restart_coordinators(cluster, "apply-decline=panic")
    round_number = cluster.open_round()
    cluster.run_command("round", "decline", round_number, site=3).expect_error(EXIT_REFUSED, "not logged")
    restart_coordinators(cluster, "apply-decline=panic")
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))
    check_first_round(cluster, workload)


def test_round_on_which_the_leader_panics_is_aborted(cluster, workload):
    restart_coordinators(cluster, "leader-acceptance=panic")
    round_number = cluster.open_round()
    workload.start_submits(cluster, round_number)
    cluster.run_command("round", "wait", round_number).expect_error(EXIT_ABORTED, "internal errors")
    check_first_round(cluster, workload)


def test_round_is_readable_while_each_tick_panics(cluster, workload):
    coordinators = cluster.list_nodes("coordinator")
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.spawn_nodes(cluster.list_nodes("aggregator"))
    cluster.start_nodes(*coordinators, failpoints="leader-tick=panic")
    wait_for_warning(cluster, "serves downloads but runs no round")
    check_first_round(cluster, workload)


def test_request_that_panics_does_not_stop_a_round(cluster, workload):
    restart_coordinators(cluster, "leader-explain=panic")
    round_number = cluster.open_round()
    explained = cluster.run_command("round", "explain", round_number, leader_timeout="5s")
    explained.expect_error(EXIT_UNAVAILABLE)
    wait_until(cluster.get_status, "warning", lambda status: "internal error" in str(status.get("warnings")))
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))
    check_first_round(cluster, workload)


def test_recover_outlasts_an_election_before_the_followers_confirm_it(cluster, workload):
    snapshots = save_coordinators(cluster)
    cluster.kill_nodes("aggregator-0", *snapshots)
    restore_coordinators(cluster, snapshots)
    restart_coordinators(cluster, "election-after-restore-check=1*return")
    cluster.run_command("recover", "--skip-silent").expect_success()
    workload.check_output(cluster.fetch_round(1))
