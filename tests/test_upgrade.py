"""A rolling upgrade under load. The failpoint `next-release` makes `site set` a new log entry."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from tests.support.cluster import Cluster
from tests.support.command import EXIT_REFUSED, EXIT_USAGE, FAILPOINTS_BINARY, wait_until
from tests.support.connections import create_tls_context, exchange_messages, get_node_address, open_connection
from tests.support.releases import EARLIER_RELEASES, get_release_binary
from tests.test_backup import create_backup, restore_backup
from tests.test_keys import add_operator

FEATURE_VERSION = 8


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


@pytest.mark.parametrize("roles", [("coordinator", "aggregator"), ("aggregator", "coordinator")])
@pytest.mark.parametrize("release", EARLIER_RELEASES)
def test_rolling_upgrade_from_the_previous_release(start_cluster, workload, roles, release):
    previous = start_cluster(workload.model_path, workload.sites, binary=get_release_binary(release))
    current, is_upgraded = Cluster(previous.directory), Event()
    previous.run_command("settings", "set", max_magnitude=2**100, keep_rounds=7).expect_success()

    def run_rounds():
        while not is_upgraded.is_set():
            for clients in (previous, current):
                round_number = clients.open_round()
                submits = workload.start_submits(clients, round_number, max_rate=workload.get_rate(2))
                workload.check_commit(clients, round_number, submits)

    def restart_node(release, node):
        release.kill_nodes(node)
        release.start_nodes(node)
        release.wait_until_healthy()

    def use_new_entry():
        return current.run_command("settings", "set", max_norm_ratio=1000, site_timeout="50s")

    def check_feature_version():
        address = get_node_address(current, current.get_leader())
        with open_connection(address, create_tls_context(current.get_profile())) as connection:
            return exchange_messages(connection, [{"CheckFeatureVersion": FEATURE_VERSION}])[1]

    with ThreadPoolExecutor() as executor:
        load = executor.submit(run_rounds)
        try:
            nodes = [node for role in roles for node in previous.list_nodes(role)]
            for index, node in enumerate(nodes):
                if release == "0.6.0":
                    assert use_new_entry().expect_error(EXIT_REFUSED)["error"] == "upgrade_required"
                else:
                    assert check_feature_version()["Error"]["code"] == "upgrade_required"
                # `settings set` of this release needs feature version 7.
                operator = previous if release == "0.6.0" else current
                settings = operator.run_command("settings", "set", keep_rounds=8 + index).expect_success()
                assert settings["site_timeout_ms"] == 30_000
                restart_node(current, node)
                if node.endswith("-0"):
                    restart_node(previous, node)
                    restart_node(current, node)
            wait_until(check_feature_version, "raised feature version", lambda reply: reply == "Done")
            use_new_entry().expect_success()
        finally:
            is_upgraded.set()
        load.result()
    expected = {"site_timeout_ms": 50_000, "keep_rounds": 7 + len(nodes), "max_norm": None}
    for clients in (previous, current):
        settings = clients.run_command("settings", "show").expect_success()
        assert settings.items() >= expected.items()
        assert settings["max_magnitude"] == pytest.approx(2**100)
        workload.run_round(clients)
    assert settings["max_norm_ratio"] == 1000


def test_access_rules_wait_for_the_upgrade_from_the_previous_release(start_cluster, workload):
    binary = get_release_binary("0.6.0")
    previous = start_cluster(
        workload.model_path, workload.sites, binary=binary, coordinators=1, aggregators=2
    )
    current, reader = Cluster(previous.directory), previous.get_output_path(".toml")
    earlier_admin = add_operator(previous, "earlier")

    for node in previous.list_nodes("coordinator") + previous.list_nodes("aggregator"):
        round_number = current.open_round([1, 2])
        for result in (
            current.run_command("operator", "add", "alice", role="reader", output=reader),
            current.run_command("settings", "set", read_access="contributors"),
            current.run_command("round", "attach", 1, metric="accuracy=1"),
            workload.start_submit(current, 1, round_number, min_cohort=2).wait_for_exit(),
        ):
            assert result.expect_error(EXIT_REFUSED)["error"] == "upgrade_required"
        submits = workload.start_submits(current, round_number, [1, 2], metric="loss=1")
        workload.check_commit(current, round_number, submits)
        assert current.show_round(round_number)["metrics"] == {}
        current.fetch_round(round_number, site=3)
        current.kill_nodes(node)
        current.start_nodes(node)
        current.wait_until_healthy()

    wait_until(
        lambda: current.run_command("settings", "set", read_access="contributors").exit_code == 0,
        "raised feature version",
    )
    current.run_command(
        "operator", "add", "alice", role="reader", output=reader, profile=earlier_admin
    ).expect_success()
    current.run_command("round", "open", profile=reader).expect_error(EXIT_REFUSED, "needs the role rounds")
    round_number = previous.open_round([1, 2])
    submits = {
        1: workload.start_submit(previous, 1, round_number),
        2: workload.start_submit(current, 2, round_number, metric="loss=1", min_cohort=2),
    }
    workload.check_commit(previous, round_number, submits)
    assert current.show_round(round_number)["metrics"] == {"loss": 1}
    previous.fetch_round(round_number, site=1)
    refusal = previous.run_command("fetch", previous.get_output_path(), site=3)
    refusal.expect_error(EXIT_REFUSED, "read_access")
    records = current.run_command("audit", "readers").lines[:-1]
    assert [record["is_complete"] for record in records] == [False, False, False, True]
    assert records[-1]["sites"] == [1]
