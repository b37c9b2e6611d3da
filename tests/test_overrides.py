"""The operator's steps after more machines are lost than the cluster tolerates."""

from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, EXIT_UNAVAILABLE, FAILPOINTS_BINARY, wait_until


def test_trust_disk_restores_a_majority_without_the_lost_coordinator(cluster, workload):
    round_number = workload.run_round(cluster)
    cluster.wait_until_healthy()
    cluster.kill_nodes("coordinator-0", "coordinator-1")
    cluster.spawn(
        "coordinator", "--config", cluster.directory / "nodes/coordinator-1/config.toml", "--trust-disk"
    )
    workload.check_output(cluster.fetch_round(round_number))
    assert workload.run_round(cluster) == round_number + 1


def test_forced_removal_of_both_holders_aborts_the_round_and_publish_recovers(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=5)
    site_copy = cluster.fetch_round(workload.run_round(cluster), site=1)
    round_number = cluster.open_round(pass_size=1)
    submits = workload.start_submits(cluster, round_number, [1, 2])
    wait_until(lambda: cluster.show_round(round_number), "acceptance", lambda shown: shown["accepted"])
    lost_nodes = cluster.list_nodes("aggregator")[:3]
    cluster.kill_nodes(*lost_nodes)
    for node in lost_nodes:
        cluster.run_command("node", "remove", node, "--force").expect_success()
    for submit in submits.values():
        submit.wait_for_exit().expect_error(EXIT_ABORTED, "lost")
    published_round = cluster.run_command("model", "publish", site_copy).expect_success()["round"]
    workload.check_output(cluster.fetch_round(published_round))
    workload.run_round(cluster)


def test_fetch_reports_a_lost_round_only_when_no_aggregator_can_have_it(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=6, copies=2)
    round_number = workload.run_round(cluster)
    *lost_nodes, stopped_node = cluster.list_nodes("aggregator")[:4]
    cluster.kill_nodes(*lost_nodes, stopped_node)
    for node in lost_nodes:
        cluster.run_command("node", "remove", node, "--force").expect_success()
    wait_until(
        lambda: {node["name"]: node["state"] for node in cluster.get_status()["nodes"]},
        f"timeout of {stopped_node}",
        lambda states: states[stopped_node] == "down",
    )
    result = cluster.run_command("fetch", cluster.get_output_path(), site=1, leader_timeout="5s")
    result.expect_error(EXIT_UNAVAILABLE, stopped_node)

    cluster.start_nodes(stopped_node)
    output_path = cluster.get_output_path()
    error = cluster.run_command("fetch", output_path, site=1).expect_error(
        EXIT_REFUSED, f"round {round_number} is lost"
    )
    assert (error["error"], error["retryable"]) == ("data_lost", False)
    assert list(output_path.parent.iterdir()) == []


def test_unreadable_copies_of_a_moved_round_are_not_reported_as_lost(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY, aggregators=2)
    round_number = workload.run_round(cluster)
    original_nodes = cluster.list_nodes("aggregator")
    for node in original_nodes:
        cluster.spawn("node", "add", cluster.directory).wait_for_exit().expect_success()
        cluster.run_command("node", "drain", node, "--wait").expect_success()
        wait_until(
            lambda node=node: cluster.run_command("node", "remove", node),
            f"removal of {node}",
            lambda result: result.exit_code == 0,
        )
        cluster.kill_nodes(node)
    new_nodes = [node for node in cluster.list_nodes("aggregator") if node not in original_nodes]
    cluster.kill_nodes(*new_nodes)
    cluster.start_nodes(*new_nodes, failpoints="aggregator-scrub-read=return")
    for _ in range(2):
        result = cluster.run_command("fetch", cluster.get_output_path(), site=1, leader_timeout="8s")
        result.expect_error(EXIT_UNAVAILABLE, "cannot read slice")

    cluster.kill_nodes(*new_nodes)
    cluster.start_nodes(*new_nodes)
    workload.check_output(cluster.fetch_round(round_number))
