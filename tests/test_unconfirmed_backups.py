"""A change that was never confirmed does not return with a backup, once a restore has discarded it."""

import contextlib
import time

import pytest

from tests.support.command import EXIT_REFUSED, wait_until
from tests.support.recovery import (
    fail_metadata_writes,
    recover_after_all_reports,
    restore_coordinators,
    save_coordinators,
    wait_for_warning,
)
from tests.test_backup import create_backup, restore_backup
from tests.test_unconfirmed_deletions import open_stored_round


def start_on_backup(cluster, backup_path):
    coordinators = cluster.list_nodes("coordinator")
    cluster.kill_nodes(*coordinators)
    for node in coordinators:
        restore_backup(cluster, backup_path, node, "--replace").expect_success()
    cluster.spawn_nodes(coordinators)


def restore_and_recover(cluster, backup_path):
    start_on_backup(cluster, backup_path)
    return recover_after_all_reports(cluster)


def wait_for_log_line(cluster, text):
    path = cluster.get_data_directory("coordinator-0").with_name("log")
    wait_until(lambda: text in path.read_text(), f"log line {text!r}")


@contextlib.contextmanager
def lose_unconfirmed_changes(cluster):
    """No aggregator stores the changes of the body, and then the coordinators stop."""
    with fail_metadata_writes(cluster, cluster.list_nodes("aggregator")):
        yield
        cluster.kill_nodes(*cluster.list_nodes("coordinator"))
        time.sleep(2)  # A write that has all its parts must fail before the fault ends.


@pytest.fixture
def small_cluster(start_cluster, workload):
    """Has committed round 1, and keeps one round."""
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2, keep_rounds=1)
    workload.run_round(cluster)
    return cluster


def check_aborted_round(cluster, workload, round_number):
    assert cluster.show_round(round_number)["state"] == "aborted"
    workload.check_output(cluster.fetch_round(1))


def test_restore_of_a_backup_from_before_a_confirmation_changes_no_outcome(small_cluster, workload):
    cluster, older_path = small_cluster, create_backup(small_cluster)
    round_number = open_stored_round(cluster, workload)
    with lose_unconfirmed_changes(cluster):
        workload.start_submits(cluster, round_number)
        wait_for_log_line(cluster, "expire_rounds")
        newer_path = create_backup(cluster)
    for backup_path in (older_path, newer_path):
        assert restore_and_recover(cluster, backup_path)["latest_committed_round"] == 1
        check_aborted_round(cluster, workload, round_number)


def test_unconfirmed_renewal_in_a_backup_revokes_no_operator(small_cluster):
    cluster, older_path = small_cluster, create_backup(small_cluster)
    cluster.run_command("site", "revoke", 4).expect_success()
    with lose_unconfirmed_changes(cluster):
        renewal = cluster.start_command("renew")
        wait_for_log_line(cluster, "renew_operator")
        newer_path = create_backup(cluster)
        renewal.kill()
    restore_and_recover(cluster, older_path)
    cluster.run_command("renew").expect_success()
    restore_and_recover(cluster, newer_path)
    cluster.run_command("site", "revoke", 3).expect_success()


@pytest.mark.parametrize("has_restarted", [False, True])
def test_backup_during_an_outage_of_all_aggregators_has_the_confirmed_changes(small_cluster, has_restarted):
    cluster = small_cluster
    cluster.run_command("site", "revoke", 4).expect_success()
    cluster.kill_nodes(*cluster.list_nodes("aggregator"))
    if has_restarted:
        cluster.kill_nodes("coordinator-0")
        cluster.start_nodes("coordinator-0")
        wait_for_warning(cluster, "have restarted")
        cluster.run_command("recover", "--skip-silent", "--trust-disks").expect_success()
    revocation = cluster.start_command("site", "revoke", 3)
    wait_for_log_line(cluster, "site 3 was revoked")
    backup_path = create_backup(cluster)
    revocation.kill()

    start_on_backup(cluster, backup_path)
    wait_for_warning(cluster, "restored data directories")
    cluster.run_command("recover", "--skip-silent").expect_success()
    cluster.run_command("round", "list", site=4).expect_error(EXIT_REFUSED, "revoked")


def test_recover_refuses_a_copy_whose_changes_an_earlier_restore_has_discarded(small_cluster, workload):
    """A copy of a data directory has the unconfirmed changes, like a backup of release 0.5.0."""
    cluster, older_path = small_cluster, create_backup(small_cluster)
    round_number = open_stored_round(cluster, workload)
    with lose_unconfirmed_changes(cluster):
        workload.start_submits(cluster, round_number)
        wait_for_log_line(cluster, "expire_rounds")
        snapshots = save_coordinators(cluster)
    restore_and_recover(cluster, older_path)
    check_aborted_round(cluster, workload, round_number)

    restore_coordinators(cluster, snapshots)
    wait_for_warning(cluster, "suspended")
    cluster.run_command("recover").expect_error(EXIT_REFUSED, "unconfirmed changes")
    restore_and_recover(cluster, older_path)
    check_aborted_round(cluster, workload, round_number)

    restore_coordinators(cluster, snapshots)
    assert (
        recover_after_all_reports(cluster, "--discard-unrecoverable")["latest_committed_round"]
        == round_number
    )
