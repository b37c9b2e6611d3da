"""Restores of all coordinators."""

from tests.support.known_bugs import check_promise, known_bug
from tests.support.recovery import recover_after_all_reports, wait_for_stored_heads
from tests.test_backup import create_backup, restore_backup


@known_bug("K33", "a restore loses the records that the aggregators no longer keep")
def test_restore_keeps_the_record_of_every_round_since_the_backup(start_cluster, workload):
    """With this `disk_limit`, an aggregator keeps 2 records of deleted rounds instead of 1,024."""
    cluster = start_cluster(workload.model_path, workload.sites, disk_limit="128MiB", aggregators=2)
    backup_path = create_backup(cluster)
    for _ in range(6):
        round_number = workload.run_round(cluster)
        cluster.run_command("round", "delete", round_number).expect_success()
    wait_for_stored_heads(cluster, cluster.list_nodes("aggregator"), round_number, has_ended=True)
    cluster.kill_nodes(*cluster.list_nodes())
    for node in cluster.list_nodes("coordinator"):
        restore_backup(cluster, backup_path, node, "--replace").expect_success()
    cluster.spawn_nodes(cluster.list_nodes())
    recovered = recover_after_all_reports(cluster)
    with check_promise():
        assert recovered["missing_rounds"] == []
