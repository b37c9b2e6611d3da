"""Renewal and rotation beside other commands, and with read-only configurations."""

import os
import shutil
import signal
import time
import tomllib

import pytest

from tests.support.command import Process, wait_until
from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import list_failures, poll_until
from tests.support.workload import Workload
from tests.test_keys import copy_file, rotate_ca, wait_for_outdated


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


@known_bug("A1", "running aggregators ignore the coordinator list of a renewed configuration")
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
    with check_promise():
        assert failures == [], cluster.get_status()["warnings"]


@known_bug("A2", "concurrent `ca rotate` commands leave a wrong key in authority.toml", is_race=True)
def test_concurrent_rotations_keep_the_ca_key(start_cluster, workload):
    for _ in range(8):
        cluster = start_cluster(workload.model_path, [1], aggregators=2)
        paths = [cluster.directory / "authority.toml", get_config_path(cluster, "coordinator-0")]
        for rotation in [cluster.start_command("ca", "rotate", authority=paths[0]) for _ in range(2)]:
            rotation.wait_for_exit()
        if len({tomllib.loads(path.read_text())["ca_private_key"] for path in paths}) > 1:
            repetition = rotate_ca(cluster)
            with check_promise():
                repetition.expect_success()
        cluster.close()


@known_bug("A3", "concurrent `renew` commands leave a revoked profile", is_race=True)
def test_concurrent_renewals_keep_the_operator_profile_valid(cluster):
    for _ in range(60):
        for renewal in [cluster.start_command("renew") for _ in range(2)]:
            renewal.wait_for_exit()
        listing = cluster.run_command("operator", "list")
        with check_promise():
            assert listing.last_line.get("error") != "unauthorized", listing.last_line
        listing.expect_success()


@known_bug("A4", "`ca retire` without --force ends running submits")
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
    with check_promise():
        assert result.exit_code == 0, result.last_line
    workload.check_commit(cluster, round_number, submits)


@known_bug("A6", "a deployed configuration is adopted after 65 s, and `ca retire` then stops the node")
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
    with check_promise():
        assert (exited, retirement.exit_code) == ([], 0)


@known_bug("A7", "`ca rotate` cannot finish while a coordinator's configuration is read-only")
def test_rotation_finishes_after_the_deployment_of_a_coordinator_config(cluster, restart_read_only):
    restart_read_only("coordinator-2")
    rotate_ca(cluster, leader_timeout="10s")
    deploy_renewed_config(cluster, "coordinator-2", authority=cluster.directory / "authority.toml")
    time.sleep(8)
    repetition = rotate_ca(cluster, leader_timeout="10s")
    with check_promise():
        assert repetition.exit_code == 0, repetition.last_line


@known_bug("A8", "a running `submit` never renews its certificate")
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
    with check_promise():
        assert "site 1" not in outdated


@known_bug("A10", "a cancelled `node add` leaves a member without files", is_race=True)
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
    with check_promise():
        assert incomplete_members == []


@known_bug("A11", "a running `site add` fails after `renew` replaces the profile")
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
    with check_promise():
        assert result.exit_code == 0, result.last_line


@known_bug("K19", "a site's certificate stays valid after its renewal")
def test_renewal_revokes_the_previous_certificate_of_a_site(cluster):
    previous_profile = copy_file(cluster, cluster.get_profile(1))
    cluster.run_command("renew", site=1).expect_success()
    result = cluster.run_command("round", "list", profile=previous_profile)
    with check_promise():
        assert result.exit_code != 0


@known_bug("K19", "an aggregator that is cut off from the leader serves a revoked site")
def test_revocation_ends_a_download_from_aggregators_without_a_leader(start_cluster, tmp_path):
    workload = Workload(tmp_path / "large", [1], element_count=10_000_000)
    cluster = start_cluster(workload.model_path, [1], isolated=True, aggregators=2, coordinators=1)
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    options = {"max_rate": workload.get_rate(15), "progress_interval": "50ms"}
    fetch = cluster.start_command("fetch", cluster.get_output_path(), site=1, **options)
    wait_until(lambda: any(line.get("bytes_received") for line in fetch.get_lines()), "first bytes")
    fetch.send_signal(signal.SIGSTOP)
    for name in ["site-1", *cluster.list_nodes("aggregator")]:
        cluster.network.cut_link(name, cluster.get_listen_ports("coordinator-0"))
    cluster.run_command("site", "revoke", 1).expect_success()
    fetch.send_signal(signal.SIGCONT)
    result = fetch.wait_for_exit()
    with check_promise():
        assert result.exit_code != 0, result.last_line


@known_bug("K20", "during a rotation, the old CA key obtains a certificate of the new CA")
def test_old_ca_key_gives_no_access_that_outlasts_its_retirement(cluster):
    old_authority = copy_file(cluster, cluster.directory / "authority.toml")
    profile = copy_file(cluster, cluster.get_profile(1))
    rotate_ca(cluster).expect_success()
    cluster.run_command("renew", profile=profile, authority=old_authority).expect_success()
    cluster.run_command("round", "list", site=1).expect_success()
    cluster.run_command("renew", profile=profile)
    wait_for_outdated(cluster, [])
    cluster.run_command("ca", "retire").expect_success()
    time.sleep(6)
    result = cluster.run_command("round", "list", profile=profile)
    with check_promise():
        assert result.exit_code != 0
