"""A leader that a site cannot reach, or that cannot replicate its log."""

import time

import pytest

from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import list_failures
from tests.support.workload import Workload


@known_bug(
    "H11", "a site that cannot reach the leader in the last 2 s before the cutoff is late", is_race=True
)
def test_site_that_starts_just_before_the_cutoff_is_relayed_in_time(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1, 2, 3], isolated=True, aggregators=2)
    cluster.wait_until_healthy()
    cluster.network.cut_link("site-3", cluster.get_listen_ports(cluster.get_leader()))
    round_number = cluster.open_round(cutoff="8s")
    workload.start_submits(cluster, round_number, [1, 2])
    cutoff_at = cluster.show_round(round_number)["cutoff_at_ms"] / 1000
    time.sleep(max(0, cutoff_at - 1.5 - time.time()))
    submit = workload.start_submit(cluster, 3, round_number)
    if time.time() > cutoff_at - 1:
        pytest.skip("the submit started less than 1 s before the cutoff")
    result = submit.wait_for_exit()
    with check_promise():
        assert result.last_line.get("error") != "late"
    result.expect_success()


@known_bug("N115", "a leader whose outgoing connections lose large packets keeps leading")
def test_leader_whose_outgoing_connections_lose_large_packets_hands_over(start_cluster, tmp_path):
    """With 8 sites and 64 slices, the round's log entries exceed the packet limit of 4,000 bytes."""
    workload = Workload(tmp_path / "updates", range(1, 9), element_count=10_003)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, slices=64)
    cluster.wait_until_healthy()
    round_number, leader = cluster.open_round(), cluster.get_leader()
    cluster.network.set_mtu(9000)
    for follower in set(cluster.list_nodes("coordinator")) - {leader}:
        cluster.network.drop_large_link_packets(leader, cluster.get_listen_ports(follower), 4000)
    failures = list_failures(workload.start_submits(cluster, round_number).values(), 45)
    with check_promise():
        assert failures == []
