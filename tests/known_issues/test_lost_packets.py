"""A path to one aggregator that loses large packets."""

import time

from tests.support.command import wait_until
from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import poll_until
from tests.support.workload import Workload
from tests.test_lost_packets import count_received_bytes, lose_large_packets_beside_a_slow_site


@known_bug("N151", "a site that never fills a segment hides an aggregator's packet loss", is_race=True)
def test_site_that_fills_no_segment_does_not_hide_a_loss_of_large_packets(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=500_003)
    _, _, submits = lose_large_packets_beside_a_slow_site(start_cluster, workload, "50kB/s")
    result = submits[2].wait_for_exit()
    with check_promise():
        assert not result.last_line.get("error", "").startswith("dropped"), result.last_line
    result.expect_success()


@known_bug("N103", "the last site is dropped if two aggregators lose its large packets", is_race=True)
def test_slices_leave_two_aggregators_that_lose_the_large_packets_of_the_last_site(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", range(1, 5), element_count=1_000_000)
    options = {"aggregators": 6, "site_timeout": "10s"}
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, **options)
    cluster.network.set_mtu(9000)
    round_number = cluster.open_round()
    workload.start_submits(cluster, round_number, [1, 2, 3])
    wait_until(lambda: count_received_bytes(cluster) >= 3 * workload.update_bytes, "three uploads")
    for node in cluster.list_nodes("aggregator")[:2]:
        cluster.network.drop_large_packets(node, cluster.get_listen_ports(node), "receive", 8500)
    result = workload.start_submit(cluster, 4, round_number).wait_for_exit()
    with check_promise():
        assert not result.last_line.get("error", "").startswith("dropped"), result.last_line
    result.expect_success()


@known_bug("K10", "an outage just under the site timeout can get a live site dropped", is_race=True)
def test_site_outlasts_an_outage_that_is_shorter_than_the_site_timeout(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", range(1, 5), element_count=1_000_003)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="7500ms")
    cluster.network.set_mtu(1500)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(25))
    submits[1].wait_for_bytes_sent(300_000)
    cluster.network.drop_large_packets("site-1", [], "send", 0)
    cluster.network.drop_large_packets("site-1", [], "receive", 0)
    time.sleep(7)
    cluster.network.heal_partitions()
    refused = poll_until(lambda: cluster.show_round(round_number)["refused"], bool, 10)
    with check_promise():
        assert refused == []
