"""A rolling upgrade under load. The failpoint `next-release` makes `site set` a new log entry."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

from tests.support.command import EXIT_REFUSED, EXIT_USAGE, FAILPOINTS_BINARY, wait_until
from tests.test_backup import create_backup, restore_backup


def test_rolling_upgrade_drops_no_site_and_gates_new_entries(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY)
    is_upgraded = Event()

    def run_rounds():
        while not is_upgraded.is_set():
            round_number = cluster.open_round()
            submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(2))
            workload.check_commit(cluster, round_number, submits)

    def use_new_entry():
        return cluster.run_command("site", "set", 1, max_weight=5000)

    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_rounds)
        try:
            for index, node in enumerate(
                cluster.list_nodes("coordinator") + cluster.list_nodes("aggregator")
            ):
                if index >= 3:
                    assert use_new_entry().expect_error(EXIT_REFUSED)["error"] == "upgrade_required"
                cluster.kill_nodes(node)
                cluster.start_nodes(node, failpoints="next-release=return")
                cluster.wait_until_healthy()
        finally:
            is_upgraded.set()
        load.result()
    wait_until(lambda: use_new_entry().exit_code == 0, "raised feature version")
    versions = {node["version"] for node in cluster.get_status()["nodes"]}
    assert len(versions) == 1 and None not in versions

    cluster.kill_nodes("aggregator-0")
    assert cluster.spawn_nodes(["aggregator-0"])[0].wait_for_exit().exit_code != 0
    assert "upgrade it" in (cluster.directory / "nodes/aggregator-0/log").read_text()


def test_only_coordinator_cannot_return_to_the_earlier_release(start_cluster, workload):
    cluster = start_cluster(
        workload.model_path, workload.sites, binary=FAILPOINTS_BINARY, coordinators=1, aggregators=2
    )
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.start_nodes(*cluster.list_nodes(), failpoints="next-release=return")
    wait_until(
        lambda: cluster.run_command("site", "set", 1, max_weight=5000).exit_code == 0, "raised version"
    )
    cluster.kill_nodes("coordinator-0")
    assert cluster.spawn_nodes(["coordinator-0"])[0].wait_for_exit().exit_code != 0
    assert "upgrade it" in (cluster.directory / "nodes/coordinator-0/log").read_text()
    cluster.start_nodes("coordinator-0", failpoints="next-release=return")
    workload.run_round(cluster)


def test_backup_of_a_later_release_is_not_restored(start_cluster, workload):
    cluster = start_cluster(
        workload.model_path, workload.sites, binary=FAILPOINTS_BINARY, coordinators=1, aggregators=2
    )
    # Releases up to 0.4.0 check only this prefix.
    assert not create_backup(cluster).read_bytes().startswith(b"shardfold backup")
    cluster.kill_nodes(*cluster.list_nodes())
    cluster.start_nodes(*cluster.list_nodes(), failpoints="next-release=return")
    wait_until(
        lambda: cluster.run_command("site", "set", 1, max_weight=5000).exit_code == 0, "raised version"
    )
    backup_path = create_backup(cluster)
    cluster.kill_nodes("coordinator-0")
    restore_backup(cluster, backup_path, "coordinator-0", "--replace").expect_error(EXIT_USAGE, "upgrade it")
