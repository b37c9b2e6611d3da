"""Coordinators that are unreachable, that restart, or whose disks are old or hang."""

import pytest

from tests.support.command import EXIT_UNAVAILABLE
from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import list_failures
from tests.support.workload import Workload

# The default `--leader-timeout` of 30 s, and time for the round.
COMMAND_TIMEOUT_SECONDS = 45


@pytest.fixture
def workload(tmp_path):
    return Workload(tmp_path / "updates", range(1, 9), element_count=10_003)


@pytest.fixture
def cluster(start_cluster, workload):
    """Has committed round 1."""
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True)
    cluster.wait_until_healthy()
    workload.run_round(cluster)
    return cluster


@known_bug("K26", "a coordinator that restarts while another is down does not vote")
def test_round_commits_after_a_restart_beside_a_stopped_coordinator(cluster, workload):
    stopped, restarted = set(cluster.list_nodes("coordinator")) - {cluster.get_leader()}
    cluster.kill_nodes(stopped)
    round_number = cluster.open_round()
    cluster.kill_nodes(restarted)
    cluster.spawn_nodes([restarted])
    failures = list_failures(workload.start_submits(cluster, round_number).values(), COMMAND_TIMEOUT_SECONDS)
    assert cluster.get_pid(restarted)
    with check_promise():
        assert failures == []


def check_round_is_readable(cluster, workload, round_number):
    output_path = cluster.get_output_path()
    result = cluster.run_command("fetch", output_path, round=round_number, leader_timeout="10s")
    assert result.exit_code in (0, EXIT_UNAVAILABLE), result
    with check_promise():
        assert result.exit_code == 0
    workload.check_output(output_path)


@known_bug("K26", "restarted coordinators wait for both of two failure domains")
@pytest.mark.parametrize("fault", ["down", "empty disk"])
def test_round_is_readable_after_a_restart_with_one_of_two_failure_domains(start_cluster, workload, fault):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2)
    round_number, coordinators = workload.run_round(cluster), cluster.list_nodes("coordinator")
    cluster.kill_nodes("aggregator-0", *coordinators)
    if fault == "empty disk":
        cluster.wipe_disk("aggregator-0")
        cluster.spawn_nodes(["aggregator-0"])
    cluster.start_nodes(*coordinators)
    check_round_is_readable(cluster, workload, round_number)


@known_bug("K26", "restarted coordinators wait while two failure domains are down")
def test_round_is_readable_after_a_restart_with_two_failure_domains_down(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites)
    stopped, coordinators = cluster.list_nodes("aggregator")[:2], cluster.list_nodes("coordinator")
    cluster.wait_until_healthy()
    cluster.kill_nodes(*stopped)
    round_number = workload.run_round(cluster)
    cluster.kill_nodes(*coordinators)
    cluster.start_nodes(*coordinators)
    check_round_is_readable(cluster, workload, round_number)
