"""Lost packets cost a round only the site or the aggregator whose own paths fail."""

import re

import pytest

from tests.support.command import EXIT_REFUSED, wait_until
from tests.support.distant_sites import run_in_network, start_distant_submit
from tests.support.polling import list_failures
from tests.support.storm import read_coordinator_logs
from tests.support.workload import Workload
from tests.test_firewalls import start_gateway, start_server  # noqa: F401


def find_active_stripe_port(cluster, old_ports):
    """Returns the site's port of a new stripe with data, and adds its upload's ports to `old_ports`."""
    ports = [port for node in ("aggregator-0", "aggregator-1") for port in cluster.get_listen_ports(node)]
    selection = " or ".join(f"sport = :{port}" for port in ports)
    text = run_in_network(cluster, "ss", "-HOtni", "state", "connected", f"( {selection} ) and dst 10/8")
    pattern = r":\d+ +\S+:(\d+) .*bytes_sent:(\d+).* bytes_received:(\d+)"
    flows = sorted((int(sent), int(received), port) for port, sent, received in re.findall(pattern, text))
    flows = [flow for flow in flows if flow[2] not in old_ports]
    # The first connection has sent the most.
    received_bytes, port = max((flow[1:] for flow in flows[:-1]), default=(0, None))
    if received_bytes < 500_000:
        return None
    old_ports.update(flow[2] for flow in flows)
    return port


def get_public_port(cluster, name):
    (node,) = (node for node in cluster.get_status()["nodes"] if node["name"] == name)
    return int(node["public_address"].rpartition(":")[2])


def count_received_bytes(cluster):
    return sum(
        node["resources"]["received_bytes"] for node in cluster.get_status()["nodes"] if node["resources"]
    )


@pytest.mark.parametrize("loss_count", [1, 4])
def test_upload_continues_after_one_stripe_is_lost_without_a_reset(start_cluster, tmp_path, loss_count):
    """With a second owner, the leader could move the slices away from the losses before the last one."""
    workload = Workload(tmp_path / "updates", [1, 2], element_count=16_000_000)
    options = {"aggregators": 2, "coordinators": 1, "slices": 1}
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, **options)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [1], max_rate="8MB/s")
    submits[2] = start_distant_submit(cluster, workload, 2, round_number, max_rate="8MB/s")
    old_ports = set()

    def find_port():
        assert submits[2].is_running(), f"the submit ended before loss_count={loss_count} losses"
        return find_active_stripe_port(cluster, old_ports)

    for _ in range(loss_count):
        port = wait_until(find_port, "active stripe")
        rules = (f"add rule inet faults input tcp {end} {port} drop" for end in ("sport", "dport"))
        run_in_network(cluster, "nft", "; ".join(rules))
    workload.check_commit(cluster, round_number, submits)
    assert not any("moving slices" in line for line in read_coordinator_logs(cluster))


def test_slices_leave_an_aggregator_that_receives_only_small_packets(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", range(1, 9), element_count=1_000_000)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    cluster.network.set_mtu(9000)
    node = "aggregator-3"
    cluster.network.drop_large_packets(node, cluster.get_listen_ports(node), "receive", 8500)
    round_number = cluster.open_round(cutoff="30s", deadline="60s", max_overtime="60s")
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))


def test_slices_leave_an_aggregator_that_receives_no_client_hello(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    cluster.network.set_mtu(1500)
    public_port = int(cluster.get_status()["nodes"][0]["public_address"].rpartition(":")[2])
    cluster.network.drop_large_packets("unused", [public_port], "receive", 1400)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number)
    assert list_failures(submits.values(), 90) == []
    assert any("aggregator-0 is excluded" in line for line in read_coordinator_logs(cluster))


@pytest.mark.parametrize(("slice_count", "max_exclusion_count"), [(1, 1), (3, 0)])
def test_site_whose_own_path_loses_large_packets_excludes_at_most_one(
    start_cluster, tmp_path, slice_count, max_exclusion_count
):
    workload = Workload(tmp_path / "updates", [1, 2, 3], element_count=1_000_000)
    options = {"aggregators": 6, "slices": slice_count, "site_timeout": "10s"}
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, **options)
    cluster.network.set_mtu(9000)
    cluster.network.drop_large_packets("site-2", [], "send", 8500)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number)
    assert submits.pop(2).wait_for_exit().expect_error(EXIT_REFUSED)["error"].startswith("dropped_")
    workload.check_commit(cluster, round_number, submits)
    assert sum("is excluded" in line for line in read_coordinator_logs(cluster)) <= max_exclusion_count


@pytest.mark.parametrize("has_gateway", [False, True])
def test_slices_leave_an_aggregator_that_loses_the_large_packets_of_the_last_site(
    start_cluster,
    start_server,  # noqa: F811
    tmp_path,
    has_gateway,
):
    workload = Workload(tmp_path / "updates", range(1, 5), element_count=1_000_000)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    cluster.network.set_mtu(9000)
    if has_gateway:
        start_gateway(cluster, start_server, "haproxy")
        cluster.run_command("gateway", "set", "127.0.0.1").expect_success()
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [1, 2, 3])
    wait_until(lambda: count_received_bytes(cluster) >= 3 * workload.update_bytes, "three uploads")
    node = "aggregator-3"
    cluster.network.drop_large_packets(node, cluster.get_listen_ports(node), "receive", 8500)
    submits[4] = workload.start_submit(cluster, 4, round_number)
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("has_gateway", [False, True])
def test_slices_leave_an_aggregator_that_loses_the_large_packets_of_a_rate_limited_last_site(
    start_cluster,
    start_server,  # noqa: F811
    tmp_path,
    has_gateway,
):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=10_000_003)
    options = {"aggregators": 2, "coordinators": 1, "slices": 8, "site_timeout": "10s"}
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, **options)
    cluster.network.set_mtu(9000)
    # Copies use the private port, and must arrive for the commit.
    public_port = get_public_port(cluster, "aggregator-0")
    if has_gateway:
        start_gateway(cluster, start_server, "haproxy")
        cluster.run_command("gateway", "set", "127.0.0.1").expect_success()
    round_number = cluster.open_round(pass_size=1, cutoff="2m", deadline="3m")
    submits = workload.start_submits(cluster, round_number, [1])
    wait_until(lambda: count_received_bytes(cluster) >= workload.update_bytes, "upload of site 1")
    submits[2] = workload.start_submit(cluster, 2, round_number, max_rate="1MB/s")
    submits[2].wait_for_bytes_sent(2_000_000)
    cluster.network.drop_large_packets("unused", [public_port], "receive", 8500)
    workload.check_commit(cluster, round_number, submits)


def test_rate_limited_last_site_survives_the_return_of_slices_to_a_lossy_aggregator(start_cluster, tmp_path):
    """Site 2 uploads 104 MB at 1 MB/s, so it meets the loss again after aggregator-0's first exclusion."""
    workload = Workload(tmp_path / "updates", [1, 2], element_count=26_000_003)
    options = {"aggregators": 4, "coordinators": 1, "slices": 8, "site_timeout": "10s"}
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, **options)
    cluster.network.set_mtu(9000)
    round_number = cluster.open_round(pass_size=1)
    workload.start_submit(cluster, 1, round_number)
    wait_until(lambda: count_received_bytes(cluster) >= workload.update_bytes, "upload of site 1")
    submit = workload.start_submit(cluster, 2, round_number, max_rate="1MB/s")
    submit.wait_for_bytes_sent(4_000_000)
    cluster.network.drop_large_link_packets("site-2", cluster.get_listen_ports("aggregator-0"), 4000)

    def has_exclusion_ended():
        return any("no longer excluded" in line for line in read_coordinator_logs(cluster))

    wait_until(lambda: has_exclusion_ended() or not submit.is_running(), "end of the exclusion", bool, 180)
    # The failover assigns slices to aggregator-0 again.
    cluster.kill_nodes("aggregator-1")
    assert list_failures([submit], 120) == []


def lose_large_packets_beside_a_slow_site(start_cluster, workload, max_rate):
    """Site 1 sends less than a segment in 20 ms. Site 2 starts after the fault of aggregator-0."""
    options = {"aggregators": 4, "coordinators": 1, "slices": 8, "site_timeout": "10s"}
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, **options)
    cluster.network.set_mtu(9000)
    public_port = get_public_port(cluster, "aggregator-0")
    round_number = cluster.open_round(pass_size=1)
    submits = workload.start_submits(cluster, round_number, [1], max_rate=max_rate)
    submits[1].wait_for_bytes_sent(100_000)
    cluster.network.drop_large_packets("unused", [public_port], "receive", 8500)
    submits[2] = workload.start_submit(cluster, 2, round_number)
    return cluster, round_number, submits


def test_slow_site_does_not_hide_an_aggregator_that_loses_large_packets(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=1_000_003)
    cluster, round_number, submits = lose_large_packets_beside_a_slow_site(start_cluster, workload, "150kB/s")
    workload.check_commit(cluster, round_number, submits)
    assert any("aggregator-0 is excluded" in line for line in read_coordinator_logs(cluster))


@pytest.mark.parametrize(("site_count", "slice_count"), [(3, 32), (3, 1), (40, 32)])
def test_slices_leave_an_aggregator_that_gets_no_large_packet_from_the_gateway(
    start_cluster,
    start_server,  # noqa: F811
    tmp_path,
    site_count,
    slice_count,
):
    workload = Workload(tmp_path / "updates", range(1, site_count + 1), element_count=1_000_000)
    options = {"site_timeout": "10s", "slices": slice_count}
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, **options)
    cluster.network.set_mtu(9000)
    start_gateway(cluster, start_server, "haproxy")
    cluster.run_command("gateway", "set", "127.0.0.1").expect_success()
    node = "aggregator-3" if slice_count > 1 else "aggregator-0"
    cluster.network.drop_large_packets(node, cluster.get_listen_ports(node), "receive", 8500)
    round_number = cluster.open_round(cutoff="20s", deadline="50s", max_overtime="30s")
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))


def test_site_that_reaches_no_aggregator_excludes_at_most_one(start_cluster, workload):
    options = {"aggregators": 8, "slices": 1, "site_timeout": "10s"}
    cluster = start_cluster(workload.model_path, [1, 2, 3], isolated=True, **options)
    for node in cluster.list_nodes("aggregator"):
        cluster.network.cut_link("site-3", cluster.get_listen_ports(node))
    round_number = cluster.open_round(cutoff="10s", deadline="12s", max_overtime="5s", pass_size=1)
    submits = workload.start_submits(cluster, round_number, [1, 2, 3])
    assert submits.pop(3).wait_for_exit().expect_error(EXIT_REFUSED)["error"].startswith("dropped_")
    workload.check_commit(cluster, round_number, submits)
    assert sum("is excluded" in line for line in read_coordinator_logs(cluster)) <= 1


def test_most_sites_that_reach_no_aggregator_exclude_none(start_cluster, workload):
    options = {"aggregators": 8, "slices": 1, "site_timeout": "10s"}
    cluster = start_cluster(workload.model_path, [1, 2, 3], isolated=True, **options)
    for node in cluster.list_nodes("aggregator"):
        for site in (2, 3):
            cluster.network.cut_link(f"site-{site}", cluster.get_listen_ports(node))
    round_number = cluster.open_round(cutoff="10s", deadline="12s", max_overtime="5s", min_sites=1)
    submits = workload.start_submits(cluster, round_number, [1, 2, 3])
    for site in (2, 3):
        assert submits.pop(site).wait_for_exit().expect_error(EXIT_REFUSED)["error"].startswith("dropped_")
    workload.check_commit(cluster, round_number, submits)
    assert [line for line in read_coordinator_logs(cluster) if "is excluded" in line] == []


def test_only_slice_moves_past_unreachable_aggregators_after_half_of_the_sites_died(start_cluster, workload):
    options = {"aggregators": 6, "slices": 1, "site_timeout": "10s"}
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, **options)
    for node in ("aggregator-0", "aggregator-1"):
        for site in workload.sites:
            cluster.network.cut_link(f"site-{site}", cluster.get_listen_ports(node))
    round_number = cluster.open_round(cutoff="15s", deadline="20s", max_overtime="5m")
    submits = workload.start_submits(cluster, round_number)
    cluster.wait_for_offers(round_number, submits)
    for site in (3, 4):
        submits.pop(site).kill()
    workload.check_commit(cluster, round_number, submits)


def test_only_slice_moves_past_several_unreachable_aggregators(start_cluster, workload):
    options = {"aggregators": 6, "slices": 1, "site_timeout": "10s"}
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, **options)
    for node in ("aggregator-0", "aggregator-1"):
        for site in workload.sites:
            cluster.network.cut_link(f"site-{site}", cluster.get_listen_ports(node))
    workload.run_round(cluster)


def test_slices_leave_an_aggregator_that_reports_but_receives_no_large_assignment(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=1_000_000)
    options = {"coordinators": 1, "slices": 1024, "site_timeout": "10s"}
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, **options)
    cluster.network.set_mtu(9000)
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    cluster.wait_for_third_copies()
    ports = cluster.get_listen_ports(cluster.get_leader())
    cluster.network.drop_large_link_packets("aggregator-0", ports, 8950, ends=["sport"])
    round_number = cluster.open_round()
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))
    assert any("its assignment has not reached it" in line for line in read_coordinator_logs(cluster))
