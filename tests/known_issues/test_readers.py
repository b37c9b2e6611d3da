"""The record of readers after a restore."""

from tests.support.known_bugs import check_promise, known_bug
from tests.support.recovery import restore_block_snapshots, save_coordinators


@known_bug("D4", "a restore from snapshots of block devices loses readers without a mark")
def test_readers_are_complete_or_marked_after_a_restore_from_block_snapshots(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    workload.run_round(cluster)
    snapshots = save_coordinators(cluster)
    cluster.fetch_round(1, site=2)
    restore_block_snapshots(cluster, snapshots)
    cluster.wait_until_healthy()
    record = cluster.run_command("audit", "readers").lines[0]
    with check_promise():
        assert 2 in record["sites"] or not record["is_complete"]
