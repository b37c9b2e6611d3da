"""No site learns the number of a round before a write quorum of aggregators has stored its opening."""

import time

import pytest

from tests.support.command import EXIT_UNAVAILABLE, wait_until
from tests.support.recovery import (
    fail_metadata_writes,
    recover_after_all_reports,
    restore_block_snapshots,
    restore_coordinators,
    save_coordinators,
)

# Above the 2 s for which release 0.6.0 withheld a round.
WITHHOLDING_SECONDS = 3


def wait_for_live_round(cluster, after=0):
    live_round = wait_until(
        lambda: cluster.get_status().get("live_round"),
        f"live round above {after}",
        lambda live: live and live["summary"]["round"] > after,
    )
    return live_round["summary"]["round"]


def start_schedule(cluster, cutoff):
    """Returns the number of the first round."""
    cluster.run_command("schedule", "set", every="1s", cutoff=cutoff, deadline="10m").expect_success()
    return cluster.run_command("round", "next", site=1).expect_success()["round"]


def expect_withheld_round(cluster, round_number):
    """Returns the `round next` command that waits for the round."""
    waiting = cluster.start_command("round", "next", after=round_number - 1, site=1)
    time.sleep(WITHHOLDING_SECONDS)
    shown = cluster.run_command("round", "show", round_number, site=1, leader_timeout="2s")
    assert "unconfirmed" in shown.expect_error(EXIT_UNAVAILABLE)["message"]
    assert waiting.is_running()
    return waiting


def test_number_of_an_unconfirmed_round_open_reaches_no_site(cluster, workload):
    snapshots, aggregators = save_coordinators(cluster), cluster.list_nodes("aggregator")
    cluster.run_command("site", "revoke", 4).expect_success()
    with fail_metadata_writes(cluster, aggregators):
        opening = cluster.start_command("round", "open")
        waiting = expect_withheld_round(cluster, wait_for_live_round(cluster))
        opening.kill()
        cluster.kill_nodes(*snapshots)
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    opened = cluster.open_round()
    assert waiting.wait_for_exit().expect_success()["round"] == opened


@pytest.mark.parametrize("restore", [restore_coordinators, restore_block_snapshots])
def test_restore_keeps_the_number_of_every_announced_scheduled_round(cluster, workload, restore):
    aggregators, snapshots = cluster.list_nodes("aggregator"), save_coordinators(cluster)
    announced = start_schedule(cluster, cutoff="10m")
    with fail_metadata_writes(cluster, aggregators):
        abort = cluster.start_command("round", "abort", announced)
        waiting = expect_withheld_round(cluster, wait_for_live_round(cluster, after=announced))
        abort.kill()
        cluster.kill_nodes(*snapshots, *aggregators)
    cluster.spawn_nodes(aggregators)
    restore(cluster, snapshots)
    recover_after_all_reports(cluster)
    opened = waiting.wait_for_exit().expect_success()["round"]
    assert opened > announced
    workload.check_commit(cluster, opened, workload.start_submits(cluster, opened))


def test_cutoff_of_a_withheld_round_starts_with_its_announcement(start_cluster, workload):
    """The round outlasts its cutoff and a change of leader while no aggregator can store it."""
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=3)
    first_round = start_schedule(cluster, cutoff="8s")
    with fail_metadata_writes(cluster, cluster.list_nodes("aggregator")):
        abort = cluster.start_command("round", "abort", first_round)
        withheld = wait_for_live_round(cluster, after=first_round)
        cutoff_time = time.monotonic() + 8
        abort.kill()
        cluster.kill_nodes(cluster.get_leader())
        waiting = expect_withheld_round(cluster, withheld)
        submits = workload.start_submits(cluster, withheld)
        time.sleep(max(0, cutoff_time + 1 - time.monotonic()))
        assert waiting.is_running()
    workload.check_commit(cluster, withheld, submits)
    assert waiting.wait_for_exit().expect_success()["round"] >= withheld


def test_new_leader_repeats_an_announcement_without_any_aggregator(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=3)
    opened = cluster.open_round()
    cluster.kill_nodes(cluster.get_leader(), *cluster.list_nodes("aggregator"))
    assert cluster.run_command("round", "next", site=1).expect_success()["round"] == opened
