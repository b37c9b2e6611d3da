"""Each of several concurrent removals counts only on the nodes that stay."""

from tests.support.command import EXIT_REFUSED


def test_concurrent_removals_of_coordinators_leave_a_running_majority(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=5, aggregators=2)
    leader = cluster.get_leader()
    stopped, *followers = (node for node in cluster.list_nodes("coordinator") if node != leader)
    cluster.kill_nodes(stopped)
    removals = [cluster.start_command("node", "remove", node, leader_timeout="40s") for node in followers]
    assert sorted(removal.wait_for_exit().exit_code for removal in removals) == [0, 0, EXIT_REFUSED]
    assert sum(node["role"] == "coordinator" for node in cluster.get_status()["nodes"]) == 3
    workload.run_round(cluster)
