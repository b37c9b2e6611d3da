"""Restores and merges of logs whose wall clocks differ, or whose changes contradict each other."""

import shutil

import pytest

from tests.support.command import EXIT_REFUSED, wait_until
from tests.support.recovery import (
    LostPeriod,
    recover_after_all_reports,
    restore_coordinators,
    save_coordinators,
    wait_for_silent_aggregators,
    wait_for_warning,
)
from tests.test_diverged_logs import lose_changes
from tests.test_keys import add_operator, expect_refusal

SKEW_SECONDS = 3600


@pytest.fixture
def cluster(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=4, slices=4)
    workload.run_round(cluster)
    return cluster


def restart_coordinator(cluster, offset_seconds):
    cluster.kill_nodes("coordinator-0")
    cluster.clocks.set_offset("coordinator-0", offset_seconds)
    cluster.start_nodes("coordinator-0")
    cluster.wait_until_healthy()


def change_settings(cluster, **values):
    return cluster.run_command("settings", "set", **values).expect_success()


def count_running_nodes(status):
    return sum(node["state"] == "up" for node in status["nodes"])


def list_merge_warnings(cluster):
    return [warning for warning in cluster.get_status()["warnings"] if "merged log" in warning]


def add_site(cluster):
    """Returns the profile of site 9."""
    directory = cluster.get_output_path().parent
    cluster.run_command("site", "add", 9, output_directory=directory).expect_success()
    return next(directory.glob("*.toml"))


def add_aggregator(cluster, name, address, failure_domain):
    """Uses a copy of the cluster's directory from before any addition. Returns the node's configuration."""
    ignored_names = shutil.ignore_patterns("local.toml", *cluster.list_nodes())
    directory = shutil.copytree(cluster.directory, cluster.get_output_path(""), ignore=ignored_names)
    (inventory_path := directory / "new.toml").write_text(
        f'[[aggregator]]\nname = "{name}"\naddress = "{address}"\nfailure_domain = "{failure_domain}"\n'
    )
    cluster.run_command("node", "add", directory, inventory=inventory_path).expect_success()
    return directory / "nodes" / name / "config.toml"


def attach_accuracy(cluster, value):
    cluster.run_command("round", "attach", 1, metric=f"accuracy={value}").expect_success()


def test_merge_keeps_the_changes_after_a_skip_although_the_lost_clock_was_ahead(cluster):
    restart_coordinator(cluster, SKEW_SECONDS)
    with lose_changes(cluster) as period:
        change_settings(cluster, read_access="all", site_timeout="21s", keep_rounds=1)
        attach_accuracy(cluster, 0.1)
        cluster.clocks.set_offset("coordinator-0", 0)
    change_settings(cluster, read_access="contributors", site_timeout="22s")
    attach_accuracy(cluster, 0.9)
    period.recover_with_current_nodes()

    settings = cluster.run_command("settings", "show").expect_success()
    expected = {"read_access": "contributors", "site_timeout_ms": 22_000, "keep_rounds": None}
    assert settings.items() >= expected.items()
    assert cluster.show_round(1)["evaluation"] == {"accuracy": 0.9}
    (warning,) = list_merge_warnings(cluster)
    assert "values of keep_rounds," in warning
    change_settings(cluster, keep_rounds=5)
    assert list_merge_warnings(cluster) == []


def test_merge_without_an_order_keeps_the_value_that_grants_less(cluster):
    """Each log has skipped the aggregators of the other."""
    period = LostPeriod(cluster)
    restore_coordinators(cluster, period.snapshots)
    wait_for_silent_aggregators(cluster, period.stale_nodes)
    cluster.run_command("recover", "--skip-silent").expect_success()
    change_settings(cluster, read_access="contributors")
    period.restore_without_current_nodes()
    change_settings(cluster, read_access="all")
    period.recover_with_current_nodes()
    assert cluster.run_command("settings", "show").expect_success()["read_access"] == "contributors"
    assert "read_access" in list_merge_warnings(cluster)[0]


def test_recovery_keeps_a_metric_that_was_corrected_after_a_clock_step(cluster):
    restart_coordinator(cluster, SKEW_SECONDS)
    attach_accuracy(cluster, 0.1)
    snapshots = save_coordinators(cluster)
    restart_coordinator(cluster, 0)
    attach_accuracy(cluster, 0.9)
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    assert cluster.show_round(1)["evaluation"] == {"accuracy": 0.9}


@pytest.mark.parametrize("is_revoked", [False, True])
def test_no_profile_of_a_skipped_log_works_under_a_name_that_is_added_again(cluster, is_revoked):
    restart_coordinator(cluster, SKEW_SECONDS)
    with lose_changes(cluster) as period:
        earlier_profiles = [add_operator(cluster, "alice"), add_site(cluster)]
        cluster.clocks.set_offset("coordinator-0", 0)
    if is_revoked:
        for kind, name in [("operator", "alice"), ("site", 9)]:
            assert cluster.run_command(kind, "revoke", name).expect_success()["was_known"] is False
    profiles = [add_operator(cluster, "alice", role="reader"), add_site(cluster)]

    for is_merged in (False, True):
        if is_merged:
            period.recover_with_current_nodes()
        for earlier_profile, profile in zip(earlier_profiles, profiles, strict=True):
            expect_refusal(cluster, earlier_profile)
            cluster.run_command("round", "list", profile=profile).expect_success()


def test_revocation_of_an_unknown_name_outlasts_the_merge_that_adds_it(cluster):
    with lose_changes(cluster) as period:
        profiles = [add_operator(cluster, "alice"), add_site(cluster)]
    for kind, name in [("operator", "alice"), ("site", 9)]:
        cluster.run_command(kind, "revoke", name).expect_success()
    period.recover_with_current_nodes()
    for profile in profiles:
        expect_refusal(cluster, profile)
    assert cluster.run_command("site", "revoke", 9).expect_success()["was_known"]


def test_merge_gives_the_aggregators_of_one_host_one_failure_domain(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=4, isolated=True)

    with lose_changes(cluster) as period:
        add_aggregator(cluster, "b0", "192.0.2.9:7500", "rack-0")
    add_aggregator(cluster, "b1", "192.0.2.9:7501", "rack-1")
    cluster.spawn_nodes(period.current_nodes)
    wait_for_warning(cluster, "suspended")
    wait_for_silent_aggregators(cluster, ["b0", "b1"])
    cluster.run_command("recover", "--skip-silent").expect_success()
    domains = {node["name"]: node["failure_domain"] for node in cluster.get_status()["nodes"]}
    assert domains["b0"] == domains["b1"] == "rack-1"
    assert "share the host 192.0.2.9" in list_merge_warnings(cluster)[0]


def test_merge_names_two_machines_of_one_name_and_loses_none_of_their_copies(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=4, isolated=True)

    def start_aggregators(paths):
        return [cluster.spawn("aggregator", "--config", path) for path in paths]

    def add_aggregators(prefix, first_port):
        addresses = [f"127.0.0.1:{first_port + index}" for index in range(2)]
        return [add_aggregator(cluster, f"{prefix}{index}", addresses[index], index) for index in range(2)]

    period = LostPeriod(cluster)
    lost_processes = start_aggregators(lost_paths := add_aggregators("b", 7500))
    wait_until(cluster.get_status, "start of b0 and b1", lambda status: count_running_nodes(status) == 5)
    cluster.kill_nodes(*period.current_nodes)
    round_number = workload.run_round(cluster)
    cluster.kill_nodes("coordinator-0")
    for process in lost_processes:
        process.kill()
    restore_coordinators(cluster, period.snapshots)
    cluster.spawn_nodes(period.stale_nodes)
    wait_for_silent_aggregators(cluster, period.current_nodes)
    cluster.run_command("recover", "--skip-silent").expect_success()
    start_aggregators(add_aggregators("b", 7510))
    wait_until(cluster.get_status, "start of b0 and b1", lambda status: count_running_nodes(status) == 5)

    lost_processes = start_aggregators(lost_paths)
    cluster.spawn_nodes(period.current_nodes)
    wait_for_warning(cluster, "suspended")
    refusal = wait_until(
        lambda: cluster.run_command("recover").expect_error(EXIT_REFUSED)["message"],
        "reports of all aggregators",
        lambda message: "have not reported" not in message,
    )
    assert "b0 at 127.0.0.1:7510 and at 127.0.0.1:7500" in refusal
    cluster.run_command("recover", "--skip-silent").expect_success()
    assert "another b1, at 127.0.0.1:7501" in str(list_merge_warnings(cluster))

    for process, lost_path, path in zip(lost_processes, lost_paths, add_aggregators("c", 7520), strict=True):
        process.kill()
        lost_path.with_name("data").rename(path.with_name("data"))
        start_aggregators([path])
    cluster.wait_until_healthy()
    workload.check_output(cluster.fetch_round(round_number))


def test_restore_without_a_recovery_marks_the_readers_incomplete(cluster):
    def list_completeness():
        return [record["is_complete"] for record in cluster.run_command("audit", "readers").lines[:-1]]

    restart_coordinator(cluster, 0)
    assert list_completeness() == [True]
    snapshots = save_coordinators(cluster)
    cluster.fetch_round(1, site=2)
    restore_coordinators(cluster, snapshots)
    cluster.wait_until_healthy()
    assert list_completeness() == [False]
