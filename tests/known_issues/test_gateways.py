"""Faults on the path between a gateway and the nodes."""

from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import poll_until
from tests.support.workload import Workload
from tests.test_firewalls import start_gateway, start_server  # noqa: F401


@known_bug("N33", "behind a gateway, sites are dropped when one aggregator receives no large packet")
def test_slices_leave_an_aggregator_that_gets_no_large_packet_from_the_gateway(
    start_cluster,
    start_server,  # noqa: F811
    tmp_path,
):
    workload = Workload(tmp_path / "updates", [1, 2, 3], element_count=1_000_000)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    cluster.network.set_mtu(9000)
    start_gateway(cluster, start_server, "haproxy")
    cluster.run_command("gateway", "set", "127.0.0.1").expect_success()
    node = "aggregator-3"
    cluster.network.drop_large_packets(node, cluster.get_listen_ports(node), "receive", 8500)
    round_number = cluster.open_round(cutoff="20s", deadline="50s", max_overtime="30s")
    submits = workload.start_submits(cluster, round_number)
    cluster.wait_for_offers(round_number, submits)
    shown = poll_until(
        lambda: cluster.show_round(round_number), lambda shown: shown["refused"] or shown["ended_at_ms"], 110
    )
    with check_promise():
        assert ([refusal["reason"] for refusal in shown["refused"]], shown["state"]) == ([], "committed")
    workload.check_commit(cluster, round_number, submits)
