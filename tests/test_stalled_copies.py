"""Each copy that a round needs has a timeout and another route."""

import pytest

from tests.support.command import wait_until
from tests.support.workload import Workload


def cut_links(cluster, dialling_nodes, nodes):
    ports = [port for node in nodes for port in cluster.get_listen_ports(node)]
    for name in dialling_nodes:
        cluster.network.cut_link(name, ports)


def publish_model(cluster, workload):
    return cluster.run_command("model", "publish", workload.model_path).expect_success()["round"]


def run_optimizer_round(cluster, workload, base):
    round_number = cluster.open_round(base=base, optimizer="adam")
    for submit in workload.start_submits(cluster, round_number, base=base).values():
        submit.wait_for_exit(100).expect_success()
    return round_number


def test_slices_move_from_an_owner_that_cannot_copy_their_base(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, coordinators=1)
    base = publish_model(cluster, workload)
    cluster.run_command("node", "add", cluster.directory).expect_success()
    cluster.kill_nodes("aggregator-4")
    cluster.start_nodes("aggregator-4")
    wait_until(lambda: cluster.get_status()["nodes"][4]["slice_count"], "slices on the added aggregator")
    cut_links(cluster, ["aggregator-4"], cluster.list_nodes("aggregator"))
    run_optimizer_round(cluster, workload, base)


def test_slices_move_from_an_owner_whose_large_packets_are_lost(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=1_000_000)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, coordinators=1)
    cluster.network.set_mtu(9000)
    cluster.network.drop_large_packets("aggregator-3", cluster.get_listen_ports("aggregator-3"), "send", 8500)
    round_number = cluster.open_round()
    for submit in workload.start_submits(cluster, round_number).values():
        submit.wait_for_exit(100).expect_success()
    cluster.network.heal_partitions()
    workload.check_output(cluster.fetch_round(round_number))


def test_checks_of_cold_rounds_do_not_hide_a_stalled_copy(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=200_003)
    options = {"coordinators": 1, "aggregators": 3, "slices": 64, "keep_rounds": 100}
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, **options)
    for _ in range(40):
        publish_model(cluster, workload)
    cluster.network.set_mtu(9000)
    for peer in ("aggregator-1", "aggregator-2"):
        for source, destination in [("aggregator-0", peer), (peer, "aggregator-0")]:
            cluster.network.drop_large_link_packets(source, cluster.get_listen_ports(destination), 4000)
    for submit in workload.start_submits(cluster, cluster.open_round()).values():
        submit.wait_for_exit(100).expect_success()


def test_one_timeout_of_a_source_makes_all_copies_use_the_other(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, coordinators=1, slices=512)
    base = run_optimizer_round(cluster, workload, publish_model(cluster, workload))
    cut_links(cluster, cluster.list_nodes("aggregator"), ["aggregator-0"])
    run_optimizer_round(cluster, workload, base)


@pytest.mark.parametrize(
    ("node", "setting", "element_count"),
    [
        ("aggregator-0", 'max_egress = "300kB/s"', 1_600_003),
        ("aggregator-1", 'max_ingress = "100kB/s"', 1_100_003),
    ],
    ids=["egress", "ingress"],
)
def test_low_rate_limit_fails_no_repair(start_cluster, tmp_path, node, setting, element_count):
    """Four copies share the limit. Either end of a copy gives up after 5 s of silence."""
    workload = Workload(tmp_path / "updates", [1, 2], element_count=element_count)
    options = {"aggregators": 2, "coordinators": 1, "slices": 4, "memory_limit": "256MB"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    publish_model(cluster, workload)
    cluster.kill_nodes("aggregator-0", "aggregator-1")
    config_path = cluster.directory / "nodes" / node / "config.toml"
    config_path.write_text(f"{setting}\n{config_path.read_text()}")
    cluster.wipe_disk("aggregator-1")
    # The source refuses copies until it has an assignment, which its start awaits.
    cluster.start_nodes("aggregator-0")
    cluster.start_nodes("aggregator-1")
    wait_until(cluster.get_status, "repair", lambda status: status.get("healthy"), 90)
    assert "cannot copy a sum" not in (cluster.directory / "nodes" / "aggregator-1" / "log").read_text()
