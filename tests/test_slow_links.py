"""A few sites that are below their required rates are dropped early, and all others have the overtime."""

import re
import signal
import time

import pytest

from tests.support.command import EXIT_ABORTED, EXIT_REFUSED
from tests.support.workload import Workload


@pytest.fixture
def workload(tmp_path):
    return Workload(tmp_path / "updates", range(1, 9), element_count=4_000_037)


def limit_ingress(cluster, nodes, megabits):
    for node in nodes:
        cluster.network.limit_ingress(cluster.get_listen_ports(node), megabits)


def read_coordinator_logs(cluster):
    return "".join(path.read_text() for path in cluster.directory.glob("nodes/coordinator-*/log"))


def list_drop_reasons(max_overtime):
    """Without an overtime, the allowance can end before a site is a site timeout behind."""
    return ["dropped_slow"] if max_overtime else ["dropped_slow", "dropped_overtime"]


@pytest.mark.parametrize("slow_count", [1, 4])
def test_aggregator_links_that_slow_down_drop_no_site(start_cluster, workload, slow_count):
    """The round would take 4 s. At a fifth of the rate it takes about 14 s, against a deadline of 5 s."""
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    aggregators = cluster.list_nodes("aggregator")
    limit_ingress(cluster, aggregators, 75)
    round_number = cluster.open_round(cutoff="5s", deadline="5s", max_overtime="5m")
    submits = workload.start_submits(cluster, round_number)
    submits[1].wait_for_bytes_sent(0.4 * workload.update_bytes)
    limit_ingress(cluster, aggregators[:slow_count], 15)
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("last_site", [3, 4], ids=["others accepted", "one other connected"])
def test_site_that_sends_alone_over_slow_aggregator_links_has_its_allowance(
    start_cluster, workload, last_site
):
    """Its update takes over 18 s, which is far longer than the others' and within its 90 s."""
    cluster = start_cluster(workload.model_path, range(1, last_site + 1), isolated=True, site_timeout="10s")
    # This lets it offer together with the others, and still send after them.
    cluster.network.limit_uplink(f"site-{last_site}", 1)
    round_number = cluster.open_round(cutoff="90s", deadline="90s", pass_size=1)
    submits = workload.start_submits(cluster, round_number, range(1, last_site + 1))
    for site in range(1, last_site):
        submits[site].wait_for_bytes_sent(workload.update_bytes)
    limit_ingress(cluster, cluster.list_nodes("aggregator"), 1.5)
    cluster.network.limit_uplink(f"site-{last_site}", None)
    workload.check_commit(cluster, round_number, submits)


def test_site_that_has_paused_once_has_the_overtime_when_an_aggregator_link_slows_down(
    start_cluster, tmp_path
):
    """The rest of its share takes that link about 25 s, against a deadline of 8 s."""
    workload = Workload(tmp_path / "updates", range(1, 9), element_count=4_000_037)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    limit_ingress(cluster, ["aggregator-0"], None)
    round_number = cluster.open_round(cutoff="8s", deadline="8s", max_overtime="5m")
    submits = workload.start_submits(cluster, round_number, workload.sites[1:])
    submits[1] = workload.start_submit(cluster, 1, round_number, max_rate=workload.get_rate(1))
    submits[1].wait_for_bytes_sent(1)
    submits[1].send_signal(signal.SIGSTOP)
    time.sleep(4)
    limit_ingress(cluster, ["aggregator-0"], 1.2)
    submits[1].send_signal(signal.SIGCONT)
    workload.check_commit(cluster, round_number, submits)


def test_several_last_sites_have_the_overtime_when_the_aggregator_links_slow_down(start_cluster, tmp_path):
    """Five sites have sent, and stay connected. The others need over 25 s, against a deadline of 15 s."""
    workload = Workload(tmp_path / "updates", range(1, 9), element_count=4_000_037)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    aggregators = cluster.list_nodes("aggregator")
    limit_ingress(cluster, aggregators, None)
    opened_at = time.monotonic()
    round_number = cluster.open_round(cutoff="15s", deadline="15s", max_overtime="5m")
    submits = workload.start_submits(cluster, round_number, workload.sites[:5])
    for submit in submits.values():
        submit.wait_for_bytes_sent(workload.update_bytes)
    limit_ingress(cluster, aggregators, 3)
    if time.monotonic() > opened_at + 10:
        pytest.skip("the first sites took over 10 s, so the others could be late")
    submits |= workload.start_submits(cluster, round_number, workload.sites[5:])
    workload.check_commit(cluster, round_number, submits)


def test_slow_link_that_all_aggregators_share_drops_no_site(start_cluster, workload):
    """The round takes over 22 s, against a deadline of 6 s."""
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    ports = [port for node in cluster.list_nodes("aggregator") for port in cluster.get_listen_ports(node)]
    cluster.network.limit_ingress(ports, 40)
    round_number = cluster.open_round(cutoff="6s", deadline="6s", max_overtime="5m")
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))


def test_connection_in_retransmission_backoff_is_replaced(start_cluster, workload):
    """The aggregator's pings still arrive, so only the site's TCP state shows the stall."""
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(4))
    submits[1].wait_for_bytes_sent(0.2 * workload.update_bytes)
    cluster.network.drop_payloads(
        cluster.get_listen_ports(cluster.list_nodes("aggregator")[0]), submits[1].child.pid
    )
    workload.check_commit(cluster, round_number, submits)


def test_site_may_pause_after_a_deadline_that_the_aggregators_missed(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    limit_ingress(cluster, cluster.list_nodes("aggregator"), 30)
    round_number = cluster.open_round(cutoff="4s", deadline="4s", max_overtime="5m")
    submits = workload.start_submits(cluster, round_number)
    time.sleep(5)
    submits[3].send_signal(signal.SIGSTOP)
    time.sleep(7)
    submits[3].send_signal(signal.SIGCONT)
    workload.check_commit(cluster, round_number, submits)


def test_sites_that_stall_together_outlast_the_timeout(start_cluster, workload):
    """Like sites on one starved machine, they send neither bytes nor heartbeats."""
    cluster = start_cluster(workload.model_path, workload.sites, site_timeout="5s")
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(4))
    cluster.wait_for_offers(round_number, submits)
    for signal_number, seconds in [(signal.SIGSTOP, 11), (signal.SIGCONT, 0)]:
        for submit in submits.values():
            submit.send_signal(signal_number)
        time.sleep(seconds)
    workload.check_commit(cluster, round_number, submits)


def test_sites_with_slow_uplinks_are_dropped(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    slow_sites = [2, 5]
    for site in slow_sites:
        cluster.network.limit_uplink(f"site-{site}", 3)
    round_number = cluster.open_round(cutoff="8s", deadline="8s", max_overtime="5m")
    submits = workload.start_submits(cluster, round_number)
    for site in slow_sites:
        error = submits.pop(site).wait_for_exit().expect_error(EXIT_REFUSED)
        assert error["error"] == "dropped_slow"
        assert re.search(
            r"arrived at \d{3} KB/s .* allowance of .* required [\d.]+ MB/s", error["message"]
        ), error
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("spool_policy", ["adaptive", "none"])
@pytest.mark.parametrize("max_overtime", [None, "5m"])
def test_sites_that_share_a_slow_uplink_are_dropped(start_cluster, workload, spool_policy, max_overtime):
    cluster = start_cluster(
        workload.model_path, workload.sites, isolated=True, site_timeout="10s", spool_policy=spool_policy
    )
    slow_sites = [2, 5]
    cluster.network.limit_shared_uplink([f"site-{site}" for site in slow_sites], 4)
    round_number = cluster.open_round(cutoff="15s", deadline="15s", max_overtime=max_overtime)
    submits = workload.start_submits(cluster, round_number)
    for site in slow_sites:
        error = submits.pop(site).wait_for_exit().expect_error(EXIT_REFUSED)
        assert error["error"] in list_drop_reasons(max_overtime), error
    workload.check_commit(cluster, round_number, submits)


def test_site_that_is_slow_at_one_aggregator_does_not_get_the_overtime(start_cluster, workload):
    """Its share of that aggregator would take 6 minutes."""
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    cluster.network.limit_path("site-2", cluster.get_listen_ports("aggregator-1"), 0.08)
    round_number = cluster.open_round(cutoff="15s", deadline="15s", max_overtime="4m")
    submits = workload.start_submits(cluster, round_number)
    assert submits.pop(2).wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "dropped_slow"
    workload.check_commit(cluster, round_number, submits)


def test_sites_behind_one_congested_uplink_are_not_dropped(start_cluster, tmp_path):
    """The link needs about a minute, and its queue delays each packet by up to 7 s."""
    workload = Workload(tmp_path / "updates", range(1, 16), element_count=300_000)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True)
    cluster.network.limit_shared_uplink([f"site-{site}" for site in range(1, 8)], 1)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, leader_timeout="3m")
    workload.check_commit(cluster, round_number, submits)


def test_unequally_slow_sites_without_a_spool_are_dropped_in_turn(start_cluster, workload):
    """In one pass, each site sends only as fast as the slowest, so they show their rates in turn."""
    cluster = start_cluster(
        workload.model_path,
        workload.sites,
        isolated=True,
        site_timeout="10s",
        spool_policy="none",
        aggregators=2,
    )
    megabits = {2: 0.25, 5: 2}
    for site, rate in megabits.items():
        cluster.network.limit_uplink(f"site-{site}", rate)
    round_number = cluster.open_round(cutoff="12s", deadline="12s", max_overtime="5m")
    submits = workload.start_submits(cluster, round_number)
    for site in megabits:
        assert submits.pop(site).wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "dropped_slow"
    workload.check_commit(cluster, round_number, submits)


def test_congested_aggregator_links_move_no_slice(start_cluster, tmp_path):
    """The links of 0.6 Mbit/s need about a minute, and their queues delay reports and dials by seconds."""
    workload = Workload(tmp_path / "updates", range(1, 9), element_count=400_000)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, aggregators=3)
    limit_ingress(cluster, cluster.list_nodes("aggregator"), 0.6)
    round_number = cluster.open_round()
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))
    assert not re.findall(r".*(?:moving slices|is excluded).*", read_coordinator_logs(cluster))


def test_only_uploading_site_is_dropped_at_a_deadline_without_overtime(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1, 2, 3], isolated=True, site_timeout="10s")
    cluster.network.limit_uplink("site-3", 3)
    round_number = cluster.open_round(cutoff="8s", deadline="8s", pass_size=1)
    submits = workload.start_submits(cluster, round_number, [1, 2, 3])
    assert submits.pop(3).wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "dropped_overtime"
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("max_overtime", [None, "1h"])
def test_restarting_site_is_dropped_across_a_change_of_leader(start_cluster, workload, max_overtime):
    """It is never silent for the site timeout, and would need over 4 minutes."""
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="15s")
    cluster.network.limit_uplink("site-1", 2)
    round_number = cluster.open_round(cutoff="15s", deadline="15s", max_overtime=max_overtime)
    submits = workload.start_submits(cluster, round_number)
    cluster.wait_for_offers(round_number, submits)
    restarting = submits.pop(1)
    for restart_index in range(12):
        time.sleep(1.5)
        if cluster.show_round(round_number)["refused"]:
            break
        restarting.kill()
        if restart_index == 1:
            cluster.kill_nodes(cluster.get_leader())
        time.sleep(4)
        restarting = workload.start_submit(cluster, 1, round_number)
    [reason] = [refusal["reason"] for refusal in cluster.show_round(round_number)["refused"]]
    assert reason in list_drop_reasons(max_overtime)
    assert restarting.wait_for_exit().expect_error(EXIT_REFUSED)["error"] == reason
    workload.check_commit(cluster, round_number, submits)


def test_default_schedule_does_not_wait_for_a_site_that_needs_more_than_the_period(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, site_timeout="10s", aggregators=2)
    cluster.run_command("schedule", "set", every="6m").expect_success()
    round_number = cluster.run_command("round", "next").expect_success()["round"]
    slow = workload.start_submit(cluster, 1, round_number, max_rate=workload.get_rate(1200))
    submits = workload.start_submits(cluster, round_number, workload.sites[1:])
    assert slow.wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "dropped_slow"
    workload.check_commit(cluster, round_number, submits)


def test_slow_cluster_drops_sites_only_after_the_overtime_and_blames_none(start_cluster, workload):
    """The round would take over 100 s."""
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, aggregators=2)
    limit_ingress(cluster, cluster.list_nodes("aggregator"), 4)
    round_number = cluster.open_round(cutoff="5s", deadline="6s", max_overtime="7s", min_sites=8)
    submits = workload.start_submits(cluster, round_number)
    errors = {submit.wait_for_exit().last_line["error"] for submit in submits.values()}
    assert errors - {"aborted"} == {"dropped_overtime"}
    shown = cluster.show_round(round_number)
    assert shown["ended_at_ms"] >= shown["opened_at_ms"] + 6000 + shown["max_overtime_ms"]
    assert "max_overtime is 7000 ms" in shown["refused"][0]["message"]


def test_equally_slow_uplinks_do_not_pass_the_deadline(start_cluster, workload):
    sites = workload.sites[:4]
    cluster = start_cluster(workload.model_path, sites, isolated=True, site_timeout="10s", aggregators=2)
    for site in sites:
        cluster.network.limit_uplink(f"site-{site}", 3)
    round_number = cluster.open_round(cutoff="8s", deadline="8s", min_sites=3)
    submits = workload.start_submits(cluster, round_number, sites)
    cluster.run_command("round", "wait", round_number).expect_error(EXIT_ABORTED)
    errors = {submit.wait_for_exit().last_line["error"] for submit in submits.values()}
    assert errors - {"aborted"} == {"dropped_overtime"}


def test_equal_rate_limits_do_not_pass_the_deadline(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2)
    round_number = cluster.open_round(cutoff="4s", deadline="4s")
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(6))
    for submit in submits.values():
        assert submit.wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "dropped_slow"
    cluster.run_command("round", "wait", round_number).expect_error(EXIT_ABORTED)


def test_slices_move_when_only_aggregators_cannot_dial_their_owner(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True)
    owner, *peers = cluster.list_nodes("aggregator")
    for peer in peers:
        cluster.network.cut_link(peer, cluster.get_listen_ports(owner))
    workload.run_round(cluster)
    assert f"{owner} is excluded as unreachable: 0 sites and" in read_coordinator_logs(cluster)
