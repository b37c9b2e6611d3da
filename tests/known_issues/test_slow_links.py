"""Links that are slow."""

import signal
import time

import pytest

from tests.support.command import EXIT_REFUSED
from tests.support.known_bugs import check_promise, known_bug
from tests.support.workload import Workload
from tests.test_link_queues import list_aggregator_ports, submit_last_site_after_slowdown
from tests.test_slow_links import limit_ingress


@known_bug("K9", "the last site is dropped as slow when a policer slows the aggregators' links", is_race=True)
def test_last_site_has_the_overtime_when_the_aggregator_links_slow_down_without_a_queue(
    start_cluster, tmp_path
):
    workload = Workload(tmp_path / "updates", [1, 2, 3, 4], element_count=6_000_037)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    cluster.network.set_mtu(1500)
    result = submit_last_site_after_slowdown(
        cluster, workload, lambda port: cluster.network.police_ingress(port, 1.5)
    )
    with check_promise():
        assert not result.last_line.get("error", "").startswith("dropped"), result.last_line
    result.expect_success()


@known_bug(
    "N114", "without overtime, a lone site behind slowed aggregator links is called slow", is_race=True
)
def test_lone_site_is_not_blamed_for_slowed_aggregator_links_without_overtime(start_cluster, tmp_path):
    """Sites 1 and 2 are accepted, so no pong shows the queue."""
    workload = Workload(tmp_path / "updates", [1, 2, 3], element_count=6_000_037)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    for port in list_aggregator_ports(cluster):
        cluster.network.limit_ingress([port], None)
    result = submit_last_site_after_slowdown(
        cluster, workload, lambda port: cluster.network.limit_ingress([port], 1.5), max_overtime=None
    )
    error = result.expect_error(EXIT_REFUSED)
    with check_promise():
        assert error["error"] == "dropped_overtime", error


@known_bug("N185", "one pause counts as evidence that a site is slow", is_race=True)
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
    result = submits[1].wait_for_exit()
    with check_promise():
        assert result.last_line.get("error") != "dropped_slow", result.last_line
    result.expect_success()


@known_bug("N186", "several last sites can be dropped as slow behind slowed aggregator links", is_race=True)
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
    errors = [submit.wait_for_exit().last_line.get("error") for submit in submits.values()]
    with check_promise():
        assert "dropped_slow" not in errors
    workload.check_commit(cluster, round_number, submits)
