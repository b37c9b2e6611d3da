"""Renewal and rotation beside other commands, and with read-only configurations."""

import os
import shutil
import signal
import time
import tomllib

import pytest

from tests.support.command import EXIT_REFUSED, Process, wait_until
from tests.support.polling import list_failures, poll_until
from tests.support.resources import list_sockets
from tests.support.workload import Workload
from tests.test_keys import copy_file, retire_cas, rotate_ca, wait_for_outdated


@pytest.fixture
def cluster(start_cluster, workload):
    return start_cluster(workload.model_path, [1], aggregators=2)


@pytest.fixture
def restart_read_only(cluster):
    """Restarts nodes without the permission to write to the directory of their `config.toml`."""
    processes = {}
    prefix = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"] * (os.geteuid() == 0)

    def restart_nodes(*nodes):
        cluster.kill_nodes(*nodes)
        for node in nodes:
            path = get_config_path(cluster, node)
            path.parent.chmod(0o500)
            processes[node] = Process(
                [*prefix, cluster.binary, node.split("-")[0], "--config", path, "--json"]
            )
        # Until the leader notices the restart, `status` describes the previous processes.
        time.sleep(3)
        cluster.wait_until_healthy()
        return processes

    yield restart_nodes
    for node, process in processes.items():
        process.kill()
        get_config_path(cluster, node).parent.chmod(0o700)


def get_config_path(cluster, node):
    return cluster.directory / "nodes" / node / "config.toml"


def deploy_renewed_config(cluster, node, **options):
    copy_path = copy_file(cluster, get_config_path(cluster, node))
    cluster.run_command("renew", config=copy_path, **options).expect_success()
    shutil.copyfile(copy_path, get_config_path(cluster, node))


def list_outdated(cluster):
    return cluster.run_command("ca", "status").expect_success()["outdated"]


def test_documented_replacement_of_all_coordinators_keeps_the_aggregators(cluster, workload):
    old_coordinators = cluster.list_nodes("coordinator")
    for _ in old_coordinators:
        cluster.run_command("node", "add", cluster.directory, role="coordinator").expect_success()
    cluster.wait_until_healthy()
    cluster.run_command("renew").expect_success()
    for node in cluster.list_nodes("aggregator"):
        cluster.run_command("renew", config=get_config_path(cluster, node)).expect_success()
    # A running node adopts its file within 5 s.
    time.sleep(8)
    for node in sorted(old_coordinators, key=cluster.get_leader().__eq__):
        cluster.run_command("node", "remove", node).expect_success()
        time.sleep(3)
        cluster.kill_nodes(node)
    # An aggregator may have learned this one address from a redirect.
    cluster.kill_nodes(cluster.get_leader())
    cluster.get_leader()
    failures = list_failures([cluster.start_command("model", "publish", workload.model_path)], 30)
    assert failures == [], cluster.get_status()["warnings"]


def test_concurrent_rotations_keep_the_ca_key(start_cluster, workload):
    for _ in range(4):
        cluster = start_cluster(workload.model_path, [1], aggregators=2)
        paths = [cluster.directory / "authority.toml", get_config_path(cluster, "coordinator-0")]
        rotations = [cluster.start_command("ca", "rotate", authority=paths[0]) for _ in range(3)]
        results = [rotation.wait_for_exit() for rotation in rotations]
        assert len({tomllib.loads(path.read_text())["ca_private_key"] for path in paths}) == 1
        assert max(result.expect_success()["signing_ca"] for result in results) == 3
        cluster.close()


def test_concurrent_renewals_keep_the_operator_profile_valid(cluster):
    for _ in range(60):
        renewals = [cluster.start_command("renew") for _ in range(2)]
        results = [renewal.wait_for_exit() for renewal in renewals]
        cluster.run_command("operator", "list").expect_success()
        for result in results:
            result.expect_success()


def test_submit_outlasts_the_retirement_of_its_first_ca(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1, 2], aggregators=2)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [1])
    cluster.wait_for_offers(round_number, submits)
    submits[1].wait_for_bytes_sent(1)
    rotate_ca(cluster).expect_success()
    for site in (1, 2):
        cluster.run_command("round", "list", site=site).expect_success()
    wait_for_outdated(cluster, [])
    cluster.run_command("ca", "retire").expect_success()
    # Each node applies the retirement within 5 s.
    time.sleep(8)
    submits |= workload.start_submits(cluster, round_number, [2])
    result = submits[1].wait_for_exit()
    assert result.exit_code == 0, result.last_line
    workload.check_commit(cluster, round_number, submits)


def test_retirement_after_the_deployment_of_renewed_configs_stops_no_node(cluster, restart_read_only):
    aggregators = cluster.list_nodes("aggregator")
    processes = restart_read_only(*aggregators)
    rotate_ca(cluster).expect_success()
    cluster.run_command("round", "list", site=1).expect_success()
    wait_for_outdated(cluster, [f"aggregator {node}" for node in aggregators])
    # Each aggregator's own renewal fails within 5 s.
    time.sleep(6)
    for node in aggregators:
        deploy_renewed_config(cluster, node)
    time.sleep(10)
    retirement = cluster.run_command("ca", "retire")
    exited = poll_until(lambda: [node for node in aggregators if not processes[node].is_running()], bool, 15)
    assert (exited, retirement.exit_code) == ([], 0)


def test_rotation_finishes_after_the_deployment_of_a_coordinator_config(cluster, restart_read_only):
    restart_read_only("coordinator-2")
    rotate_ca(cluster, leader_timeout="10s")
    deploy_renewed_config(cluster, "coordinator-2", authority=cluster.directory / "authority.toml")
    time.sleep(8)
    repetition = rotate_ca(cluster, leader_timeout="10s")
    assert repetition.exit_code == 0, repetition.last_line


def test_long_submit_renews_within_ten_minutes(start_cluster, workload):
    """The site's monotonic clock steps forward by 11 minutes."""
    cluster = start_cluster(workload.model_path, [1, 2], aggregators=2)
    round_number = cluster.open_round(cutoff="1h")
    cluster.clocks.set_offset("site-1", 0)
    arguments = ["submit", workload.model_path, "--round", round_number, "--profile", cluster.get_profile(1)]
    submit = cluster.spawn(*arguments, name="site-1", environment={"FAKETIME_DONT_FAKE_MONOTONIC": "0"})
    cluster.wait_for_offers(round_number, [1])
    time.sleep(2)
    rotate_ca(cluster).expect_success()
    assert "site 1" in list_outdated(cluster)
    cluster.clocks.set_offset("site-1", 660)
    outdated = poll_until(lambda: list_outdated(cluster), lambda outdated: "site 1" not in outdated, 15)
    assert submit.is_running(), submit.wait_for_exit()
    assert "site 1" not in outdated


def test_repeated_node_add_completes_a_cancelled_one(cluster):
    def list_members_without_files():
        members = cluster.run_command("node", "list").expect_success()["nodes"]
        return [node["name"] for node in members if not get_config_path(cluster, node["name"]).exists()]

    for delay_ms in range(2, 200):
        addition = cluster.start_command("node", "add", cluster.directory)
        time.sleep(delay_ms / 1000)
        addition.send_signal(signal.SIGINT)
        addition.wait_for_exit()
        time.sleep(0.1)
        if list_members_without_files() or len(cluster.list_nodes("aggregator")) > 8:
            break
    cluster.run_command("node", "add", cluster.directory).expect_success()
    cluster.spawn("local", "start", cluster.directory).wait_for_exit().expect_success()
    incomplete_members = list_members_without_files()
    assert incomplete_members == []


def test_site_add_outlasts_a_renewal(cluster, tmp_path):
    output_directory = tmp_path / "profiles"
    addition = cluster.start_command("site", "add", "10-1809", output_directory=output_directory)
    wait_until((output_directory / "10.toml").exists, "first profile")
    addition.send_signal(signal.SIGSTOP)
    if (output_directory / "1800.toml").exists():
        pytest.skip("`site add` wrote its profiles before SIGSTOP")
    cluster.run_command("renew").expect_success()
    addition.send_signal(signal.SIGCONT)
    result = addition.wait_for_exit()
    assert result.exit_code == 0, result.last_line


def test_renewal_of_a_copy_leaves_the_node_listed_until_it_is_deployed(cluster):
    cluster.kill_nodes("aggregator-0")
    rotate_ca(cluster).expect_success()
    copy_path = copy_file(cluster, get_config_path(cluster, "aggregator-0"))
    cluster.run_command("renew", config=copy_path).expect_success()
    assert "aggregator aggregator-0" in list_outdated(cluster)


def test_concurrent_node_additions_add_different_nodes(cluster):
    additions = [cluster.start_command("node", "add", cluster.directory) for _ in range(3)]
    names = [name for addition in additions for name in addition.wait_for_exit().expect_success()["nodes"]]
    assert sorted(names) == ["aggregator-2", "aggregator-3", "aggregator-4"]
    cluster.wait_until_healthy()


def test_idle_operator_reloads_after_a_retirement_while_a_coordinator_is_down(cluster):
    round_number = cluster.open_round(min_sites=1)
    waiting = cluster.start_command("round", "next", after=round_number)
    wait_until(lambda: list_sockets(waiting.child.pid), "connection of `round next`")
    waiting.send_signal(signal.SIGSTOP)
    # Its last poll must end before the revocation, or the response would already be `unauthorized`.
    time.sleep(3)
    rotate_ca(cluster).expect_success()
    cluster.run_command("round", "list", site=1).expect_success()
    wait_for_outdated(cluster, [])
    retire_cas(cluster)
    cluster.kill_nodes(min(set(cluster.list_nodes("coordinator")) - {cluster.get_leader()}))
    cluster.run_command("round", "abort", round_number).expect_success()
    cluster.open_round(min_sites=1)
    waiting.send_signal(signal.SIGCONT)
    waiting.wait_for_exit(40).expect_success()


def test_verify_of_an_optimizer_round_outlasts_a_renewal(start_cluster, tmp_path):
    workload = Workload(tmp_path / "large", [1, 2], element_count=3_000_000)
    cluster = start_cluster(workload.model_path, [1, 2], aggregators=2, coordinators=1, max_egress="2MB/s")
    base = cluster.run_command("model", "publish", workload.model_path).expect_success()["round"]
    round_number = cluster.run_round(workload.paths, base=base, optimizer="sgd")
    updates = [f"--update={site}={path}" for site, path in workload.paths.items()]
    verify = cluster.start_command("verify", round_number, *updates)
    wait_until(lambda: not verify.is_running() or len(list_sockets(verify.child.pid)) > 1, "read of the base")
    cluster.run_command("renew").expect_success()
    verify.wait_for_exit().expect_success()


def test_renewal_of_a_copy_leaves_the_site_listed_until_it_is_deployed(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1, 2], aggregators=2, coordinators=1)
    round_number = cluster.open_round()
    workload.start_submit(cluster, 1, round_number).wait_for_bytes_sent(1)
    rotate_ca(cluster).expect_success()
    copy_path = copy_file(cluster, cluster.get_profile(1))
    cluster.run_command("renew", profile=copy_path).expect_success()
    assert "site 1" in list_outdated(cluster)
    os.replace(copy_path, cluster.get_profile(1))
    wait_for_outdated(cluster, ["site 2"])


def test_node_add_does_not_recreate_a_drained_node(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1], aggregators=3, coordinators=1)
    cluster.run_command("node", "drain", "aggregator-0", wait=True).expect_success()
    cluster.kill_nodes("aggregator-0")
    shutil.rmtree(cluster.directory / "nodes/aggregator-0")
    assert cluster.run_command("node", "add", cluster.directory).expect_success()["nodes"] == ["aggregator-3"]


@pytest.mark.parametrize("site", [None, 1])
def test_renewal_by_a_coordinator_whose_clock_is_years_behind_keeps_the_profile(
    start_cluster, workload, site
):
    cluster = start_cluster(workload.model_path, [1], coordinators=1, aggregators=2)
    cluster.control_clocks("coordinator-0")
    profile_text = cluster.get_profile(site).read_text()
    cluster.clocks.set_offset("coordinator-0", -3 * 365 * 86_400)
    cluster.run_command("renew", site=site).expect_error(EXIT_REFUSED, "outdated CA or clock")
    assert cluster.get_profile(site).read_text() == profile_text
    cluster.clocks.set_offset("coordinator-0", 0)
    cluster.run_command("round", "list", site=site).expect_success()
