"""Coordinators on snapshots of their disks, which they cannot tell from a restart."""

from tests.support.command import EXIT_REFUSED, EXIT_UNAVAILABLE, wait_until
from tests.support.recovery import (
    LostPeriod,
    read_head,
    recover_after_all_reports,
    restore_block_snapshots,
    save_coordinators,
    wait_for_warning,
)
from tests.test_restore_evidence import expect_no_answer


def expect_unconfirmed_removal(cluster, node, text):
    """An attempt can time out before the leader gives its reason."""
    wait_until(
        lambda: cluster.run_command("node", "remove", node, force=True, leader_timeout="3s"),
        f"refusal with {text!r}",
        lambda result: result.exit_code != EXIT_UNAVAILABLE or text in result.last_line["message"],
    ).expect_error(EXIT_UNAVAILABLE, text)


def test_snapshots_wait_for_the_other_of_two_failure_domains(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2)
    snapshots = save_coordinators(cluster)
    cluster.kill_nodes("aggregator-0")
    cluster.run_command("site", "revoke", 1).expect_success()
    cluster.kill_nodes("aggregator-1")
    restore_block_snapshots(cluster, snapshots)
    cluster.start_nodes("aggregator-0")
    expect_no_answer(cluster)
    cluster.spawn_nodes(["aggregator-1"])
    recover_after_all_reports(cluster)
    cluster.run_command("round", "list", site=1).expect_error(EXIT_REFUSED, "revoked")


def test_one_of_three_failure_domains_confirms_no_change(start_cluster, workload):
    """Restarted coordinators continue without that domain."""
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=3)
    snapshots = save_coordinators(cluster)
    cluster.kill_nodes("aggregator-0", "aggregator-1")
    for arguments in [("site", "revoke", 1), ("node", "add", cluster.directory)]:
        cluster.run_command(*arguments, leader_timeout="3s").expect_error(EXIT_UNAVAILABLE)
    wait_for_warning(cluster, "unconfirmed")
    cluster.start_nodes("aggregator-1")
    cluster.run_command("site", "revoke", 1).expect_success()

    cluster.kill_nodes("aggregator-2")
    restore_block_snapshots(cluster, snapshots)
    cluster.spawn_nodes(["aggregator-0"])
    wait_for_warning(cluster, "suspended")


def test_one_of_three_failure_domains_confirms_no_removal(start_cluster, workload):
    """Snapshots from before the removal continue on the reports of the other two."""
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=3)
    snapshots = save_coordinators(cluster)
    cluster.kill_nodes("aggregator-0", "aggregator-1")
    expect_unconfirmed_removal(cluster, "aggregator-0", "unconfirmed")
    cluster.kill_nodes(cluster.get_leader())
    cluster.run_command("site", "revoke", 1, leader_timeout="8s").expect_error(EXIT_UNAVAILABLE)
    cluster.start_nodes("aggregator-1")
    cluster.run_command("site", "revoke", 1).expect_success()

    cluster.kill_nodes("aggregator-2")
    restore_block_snapshots(cluster, snapshots)
    cluster.spawn_nodes(["aggregator-0"])
    wait_for_warning(cluster, "suspended")


def test_one_of_two_failure_domains_confirms_changes_after_a_confirmed_removal(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=3)
    cluster.kill_nodes("aggregator-0")
    cluster.run_command("node", "remove", "aggregator-0").expect_success()
    # The removal of an aggregator is checked only once the earlier one is logged as confirmed.
    cluster.run_command("node", "remove", "aggregator-1").expect_error(EXIT_REFUSED, "2 failure domains")
    cluster.kill_nodes("aggregator-1", cluster.get_leader())
    cluster.run_command("site", "revoke", 1).expect_success()


def test_last_failure_domain_serves_confirmed_rounds_and_is_repaired(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=4, slices=1)
    round_number = workload.run_round(cluster)
    survivor = next(cluster.directory.glob("nodes/*/data/sums/*final*")).parents[2].name
    wait_until(lambda: read_head(cluster, survivor)["last_confirmed_round"] == round_number, "stored head")
    lost_nodes = sorted(set(cluster.list_nodes("aggregator")) - {survivor})
    cluster.kill_nodes(*lost_nodes, cluster.get_leader())
    workload.check_output(cluster.fetch_round(round_number, site=1))

    expect_unconfirmed_removal(cluster, lost_nodes[0], "empty disk")
    expect_unconfirmed_removal(cluster, lost_nodes[1], f"the removal of {lost_nodes[0]} is unconfirmed")
    cluster.wipe_disk(lost_nodes[1])
    cluster.start_nodes(lost_nodes[1])
    cluster.run_command("node", "add", cluster.directory).expect_success()
    for node in lost_nodes:
        cluster.run_command("node", "remove", node, force=True).expect_success()
    assert workload.run_round(cluster) == round_number + 1


def test_skipping_aggregators_after_snapshots_reuses_no_round_number(cluster, workload):
    period = LostPeriod(cluster)
    lost_round = workload.run_round(cluster)
    period.restore_without_current_nodes(restore_block_snapshots)
    assert workload.run_round(cluster) > lost_round
    period.recover_with_current_nodes()
    workload.check_output(cluster.fetch_round(lost_round))
