"""A queue of many seconds on a site's uplink."""

import re

from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import poll_until
from tests.support.workload import Workload
from tests.test_firewalls import start_gateway, start_server  # noqa: F401
from tests.test_link_queues import fill_uplink_queue, partition_site_beside_a_queue


@known_bug("K11", "a site behind a queue of 11 s can need over 120 s to offer", is_race=True)
def test_site_offers_through_an_uplink_with_a_queue_of_11_seconds(start_cluster, tmp_path, request):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=1000)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, aggregators=2)
    fill_uplink_queue(cluster, request, 11)
    round_number = cluster.open_round(cutoff="120s")
    submit = workload.start_submit(cluster, 1, round_number)
    shown = poll_until(
        lambda: cluster.show_round(round_number),
        lambda shown: shown["offered"] or not submit.is_running(),
        125,
    )
    with check_promise():
        assert shown["offered"] == [1], submit.get_lines()[-1:]


@known_bug("K11", "beyond a gateway, a site's slow dial moves the leadership", is_race=True)
def test_uplink_queue_beyond_a_gateway_moves_no_leadership(start_cluster, start_server, tmp_path, request):  # noqa: F811
    workload = Workload(tmp_path / "updates", [1, 2], element_count=1000)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, aggregators=2)
    cluster.wait_until_healthy()
    start_gateway(cluster, start_server, "haproxy")
    cluster.run_command("gateway", "set", "127.0.0.1").expect_success()
    leader, profile = cluster.get_leader(), cluster.get_profile(1)
    nodes = sorted(cluster.list_nodes("coordinator"), key=lambda node: node != leader)
    addresses = [f"{node}@127.0.0.1:443" for node in nodes]
    profile.write_text(re.sub(r"coordinators = \[[^]]*]", f"coordinators = {addresses}", profile.read_text()))
    fill_uplink_queue(cluster, request, 3)
    round_number = cluster.open_round()
    workload.start_submit(cluster, 1, round_number, leader_timeout="2m")
    cluster.wait_for_offers(round_number, [1])
    with check_promise():
        assert "hands over" not in (cluster.directory / "nodes" / leader / "log").read_text()


@known_bug("N171", "a queue that appears at once may not be measured, and prolongs no timeout", is_race=True)
def test_site_that_is_silent_beside_a_sudden_queue_is_kept(start_cluster, tmp_path, request):
    workload = Workload(tmp_path / "updates", range(1, 9))
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, aggregators=2)
    round_number, _ = partition_site_beside_a_queue(cluster, workload, request)
    refused = cluster.show_round(round_number)["refused"]
    with check_promise():
        assert refused == []
