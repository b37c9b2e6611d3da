"""A leader that a site cannot reach."""

import time

import pytest

from tests.support.known_bugs import check_promise, known_bug


def check_site_is_not_late(cluster, workload, seconds_before_cutoff, start_fault=lambda: None):
    """Calls `start_fault` and starts site 3 at `seconds_before_cutoff`."""
    round_number = cluster.open_round(cutoff="8s")
    workload.start_submits(cluster, round_number, [1, 2])
    cutoff_at = cluster.show_round(round_number)["cutoff_at_ms"] / 1000
    time.sleep(max(0, cutoff_at - seconds_before_cutoff - time.time()))
    start_fault()
    submit = workload.start_submit(cluster, 3, round_number)
    if time.time() > cutoff_at - 0.2:
        pytest.skip("the submit started less than 0.2 s before the cutoff")
    result = submit.wait_for_exit()
    with check_promise():
        assert result.last_line.get("error") != "late"
    result.expect_success()


@pytest.fixture
def cluster(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1, 2, 3], isolated=True, aggregators=2)
    cluster.wait_until_healthy()
    return cluster


@known_bug(
    "H11", "a site that cannot reach the leader in the last 0.5 s before the cutoff is late", is_race=True
)
def test_site_that_starts_just_before_the_cutoff_is_relayed_in_time(cluster, workload):
    cluster.network.cut_link("site-3", cluster.get_listen_ports(cluster.get_leader()))
    check_site_is_not_late(cluster, workload, 0.45)


@known_bug(
    "H11", "a site whose packets are lost after the TCP handshake in the last 2 s is late", is_race=True
)
def test_site_that_completes_only_the_tcp_handshake_is_relayed_in_time(cluster, workload):
    cluster.network.drop_large_link_packets("site-3", cluster.get_listen_ports(cluster.get_leader()), 200)
    check_site_is_not_late(cluster, workload, 1.5)


@known_bug("H11", "a leader that drops new connections only in the last 3 s logs no outage", is_race=True)
def test_leader_that_drops_new_connections_just_before_the_cutoff_makes_no_site_late(cluster, workload):
    ports = cluster.get_listen_ports(cluster.get_leader())
    check_site_is_not_late(cluster, workload, 1, lambda: cluster.network.drop_new_connections(ports))
