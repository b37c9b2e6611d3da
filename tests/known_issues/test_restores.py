"""What a restore of the coordinators can still lose."""

import time

from tests.support.command import wait_until
from tests.support.disks import restore_disk, save_disk
from tests.support.known_bugs import check_promise, known_bug
from tests.support.recovery import (
    LostPeriod,
    fail_metadata_writes,
    recover_after_all_reports,
    restore_block_snapshots,
    restore_coordinators,
    save_coordinators,
    wait_for_stored_heads,
)
from tests.test_backup import create_backup, restore_backup


@known_bug("K25", "the earlier disk of a replaced aggregator confirms snapshots")
def test_snapshots_keep_a_change_when_a_replaced_disk_returns(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=3)
    snapshots, earlier_disk = save_coordinators(cluster), save_disk(cluster, "aggregator-0")
    cluster.kill_nodes("aggregator-1")
    cluster.wipe_disk("aggregator-0")
    cluster.start_nodes("aggregator-0")
    cluster.run_command("site", "revoke", 1).expect_success()
    cluster.kill_nodes("aggregator-2")
    restore_disk(cluster, "aggregator-0", earlier_disk)
    restore_block_snapshots(cluster, snapshots)
    cluster.start_nodes("aggregator-0", "aggregator-1")
    result = cluster.run_command("round", "list", site=1)
    with check_promise():
        assert result.exit_code != 0


@known_bug("K19", "a revocation that only skipped aggregators have stored does not hold")
def test_revocation_holds_while_its_aggregators_are_skipped(cluster):
    period = LostPeriod(cluster)
    cluster.run_command("site", "revoke", 1).expect_success()
    period.restore_without_current_nodes()
    result = cluster.run_command("round", "list", site=1)
    with check_promise():
        assert result.exit_code != 0


@known_bug("K33", "a restore loses the records that exceed 1% of the aggregators' disks")
def test_restore_keeps_more_records_than_the_aggregators_have_space_for(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, disk_limit="6MB", aggregators=2, slices=2)
    snapshots = save_coordinators(cluster)
    for _ in range(20):
        published = cluster.run_command("model", "publish", workload.model_path).expect_success()
        cluster.run_command("round", "delete", published["round"]).expect_success()
    restore_coordinators(cluster, snapshots)
    recovered = recover_after_all_reports(cluster)
    with check_promise():
        assert recovered["missing_rounds"] == []


@known_bug("N143", "a round that no aggregator has stored is announced, and a restore frees its number")
def test_restore_keeps_the_number_of_a_round_that_no_aggregator_has_stored(cluster):
    snapshots, aggregators = save_coordinators(cluster), cluster.list_nodes("aggregator")
    cluster.run_command("schedule", "set", every="1s", cutoff="10m", deadline="10m").expect_success()
    cluster.run_command("round", "next", site=1).expect_success()
    cluster.run_command("site", "revoke", 4).expect_success()
    with fail_metadata_writes(cluster, aggregators):
        abort = cluster.start_command("round", "abort", 1)
        announced = cluster.run_command("round", "next", after=1, site=1).expect_success()["round"]
        abort.kill()
        cluster.kill_nodes(*snapshots)
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    shown = wait_until(
        lambda: cluster.run_command("round", "show", announced), "round", lambda result: result.exit_code == 0
    )
    with check_promise():
        assert shown.last_line["state"] == "aborted"


@known_bug("N172", "a backup's unconfirmed commit replaces the abort that the sites were told")
def test_restore_of_an_unconfirmed_commit_changes_no_outcome(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    aggregators, (coordinator,) = cluster.list_nodes("aggregator"), cluster.list_nodes("coordinator")

    def restore_and_recover(backup_path):
        cluster.kill_nodes(coordinator)
        restore_backup(cluster, backup_path, coordinator, "--replace").expect_success()
        cluster.spawn_nodes([coordinator])
        recover_after_all_reports(cluster)

    older_path, round_number = create_backup(cluster), cluster.open_round(workload.sites)
    wait_for_stored_heads(cluster, aggregators, round_number, False)
    with fail_metadata_writes(cluster, aggregators):
        workload.start_submits(cluster, round_number)
        log_path = cluster.get_data_directory(coordinator).with_name("log")
        wait_until(lambda: f"round {round_number} committed" in log_path.read_text(), "commit")
        newer_path = create_backup(cluster)
        cluster.kill_nodes(coordinator)
        time.sleep(2)  # A write that has all its parts must fail before the fault ends.
    restore_and_recover(older_path)
    assert cluster.show_round(round_number)["state"] == "aborted"
    restore_and_recover(newer_path)
    state = cluster.show_round(round_number)["state"]
    with check_promise():
        assert state == "aborted"
