"""The failure table's rows about sites."""

import signal
import time

import numpy as np
import pytest

from tests.support.command import EXIT_REFUSED, EXIT_USAGE, FAILPOINTS_BINARY
from tests.support.disks import flip_bit
from tests.support.releases import get_release_binary
from tests.support.workload import Workload

with_and_without_spool = pytest.mark.parametrize("spool_limit", ["0B", "1GB"])


@pytest.fixture
def workload(tmp_path):
    return Workload(tmp_path / "updates", range(1, 6), element_count=4_000_037)


def check_drop(cluster, workload, round_number, submits, dropped_site):
    """Expects a commit of the other sites, and a reason that the dropped site can read later."""
    workload.check_commit(cluster, round_number, submits)
    (refusal,) = cluster.show_round(round_number)["refused"]
    assert refusal["site"] == dropped_site
    assert refusal["reason"]
    return (
        workload.start_submit(cluster, dropped_site, round_number).wait_for_exit().expect_error(EXIT_REFUSED)
    )


@with_and_without_spool
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["closed", "half open"])
def test_restarted_site_resumes_and_nobody_else_resends(start_cluster, workload, signal_number, spool_limit):
    cluster = start_cluster(workload.model_path, workload.sites, spool_limit=spool_limit, slices=4)
    round_number = cluster.open_round()
    offering = workload.start_submit(cluster, 2, round_number, max_rate=workload.get_rate(300))
    submits = workload.start_submits(cluster, round_number, [3, 4, 5], progress_interval="5ms")
    # A late offer discards speculative work, so only the last site to offer is certain not to resend.
    cluster.wait_for_offers(round_number, [2, 3, 4, 5])
    submits[1] = workload.start_submit(cluster, 1, round_number, progress_interval="5ms")
    cluster.wait_for_offers(round_number, [1])
    offering.kill()
    first_attempt = workload.start_submit(cluster, 2, round_number, max_rate=workload.get_rate(6))
    first_attempt.wait_for_bytes_sent(0.6 * workload.update_bytes)
    first_attempt.send_signal(signal_number)
    submits[2] = workload.start_submit(cluster, 2, round_number, progress_interval="5ms")
    workload.check_commit(cluster, round_number, submits)
    assert submits[2].get_bytes_sent() < 0.9 * workload.update_bytes
    assert submits[1].get_bytes_sent() == workload.update_bytes


@with_and_without_spool
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP], ids=["dies", "freezes"])
def test_lowest_site_that_stops_near_the_end_is_dropped(start_cluster, workload, signal_number, spool_limit):
    cluster = start_cluster(workload.model_path, workload.sites, spool_limit=spool_limit, site_timeout="5s")
    round_number = cluster.open_round(pass_size=2)
    lowest = workload.start_submit(cluster, 1, round_number, max_rate=workload.get_rate(15))
    submits = workload.start_submits(cluster, round_number, [2, 3, 4, 5])
    lowest.wait_for_bytes_sent(0.9 * workload.update_bytes)
    lowest.send_signal(signal_number)
    check_drop(cluster, workload, round_number, submits, 1)
    if signal_number == signal.SIGSTOP:
        lowest.send_signal(signal.SIGCONT)
        lowest.wait_for_exit().expect_error(EXIT_REFUSED)


@with_and_without_spool
def test_trickling_site_is_dropped_and_those_behind_it_are_not(start_cluster, workload, spool_limit):
    cluster = start_cluster(workload.model_path, workload.sites, spool_limit=spool_limit, site_timeout="5s")
    round_number = cluster.open_round(cutoff="20s", deadline="20s", pass_size=2)
    trickling = workload.start_submit(cluster, 1, round_number, max_rate=workload.get_rate(100))
    submits = workload.start_submits(cluster, round_number, [2, 3, 4, 5])
    trickling.wait_for_exit().expect_error(EXIT_REFUSED)
    check_drop(cluster, workload, round_number, submits, 1)


@with_and_without_spool
def test_sites_that_wait_behind_a_slow_one_are_not_dropped(start_cluster, workload, spool_limit):
    cluster = start_cluster(workload.model_path, workload.sites, spool_limit=spool_limit, site_timeout="4s")
    round_number = cluster.open_round(pass_size=2)
    submits = workload.start_submits(cluster, round_number, [2, 3, 4, 5])
    submits[1] = workload.start_submit(cluster, 1, round_number, max_rate=workload.get_rate(15))
    workload.check_commit(cluster, round_number, submits)


@with_and_without_spool
def test_site_whose_file_changes_after_its_offer_is_dropped(start_cluster, workload, spool_limit):
    cluster = start_cluster(workload.model_path, workload.sites, spool_limit=spool_limit, site_timeout="5s")
    round_number = cluster.open_round(pass_size=2)
    changed = workload.start_submit(cluster, 3, round_number, max_rate=workload.get_rate(10))
    cluster.wait_for_offers(round_number, [3])
    last_element_offset = workload.paths[3].stat().st_size - 4
    flip_bit(workload.paths[3], last_element_offset)
    submits = workload.start_submits(cluster, round_number, [1, 2, 4, 5])
    assert changed.wait_for_exit().exit_code in (EXIT_USAGE, EXIT_REFUSED)
    cluster.wait_for_commit(round_number)
    flip_bit(workload.paths[3], last_element_offset)
    check_drop(cluster, workload, round_number, submits, 3)


def enable_digest_cache(cluster, cache_directory):
    """Makes `submit` cache the digests of an update under 1 GiB too."""
    cluster.environment.update(
        FAILPOINTS="client-cache-any-update=return", XDG_CACHE_HOME=str(cache_directory)
    )


def test_restarted_site_resumes_from_cached_digests(start_cluster, workload, tmp_path):
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY)
    enable_digest_cache(cluster, tmp_path / "cache")
    round_number = cluster.open_round([1, 2])
    submits = workload.start_submits(cluster, round_number, [1])
    first_attempt = workload.start_submit(cluster, 2, round_number, max_rate=workload.get_rate(20))
    first_attempt.wait_for_bytes_sent(1)
    first_attempt.kill()
    assert list((tmp_path / "cache/shardfold").iterdir())
    submits[2] = workload.start_submit(cluster, 2, round_number)
    workload.check_commit(cluster, round_number, submits)
    receipt = submits[2].wait_for_exit().last_line
    assert receipt["state"] == "committed"
    assert receipt["bytes_sent"] > workload.update_bytes / 2


def test_repeated_submit_notices_a_write_through_a_mapping(start_cluster, workload, tmp_path):
    """A write to a page that is already dirty leaves the file's times unchanged."""
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY)
    enable_digest_cache(cluster, tmp_path / "cache")
    mapping = np.load(workload.paths[1], mmap_mode="r+")
    mapping[0] = original_value = workload.vectors[1][0]
    round_number = workload.run_round(cluster)
    mapping[0] = 12345.0
    error = workload.start_submit(cluster, 1, round_number).wait_for_exit().expect_error(EXIT_REFUSED)
    assert error["error"] == "conflict"
    mapping[0] = original_value
    workload.start_submit(cluster, 1, round_number).wait_for_exit().expect_success()


def test_accepted_site_may_go_offline(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, spool_limit="0B", site_timeout="5s")
    round_number = cluster.open_round(pass_size=1)
    submits = workload.start_submits(cluster, round_number, [1, 2], until="accepted")
    for site, submit in submits.items():
        submit.wait_for_exit().expect_success()
        workload.paths[site].unlink()
    cluster.wipe_disk("aggregator-0")
    submits |= workload.start_submits(cluster, round_number, [3, 4, 5])
    workload.check_commit(cluster, round_number, submits)


def test_one_site_that_cannot_reach_an_aggregator_is_told_the_address(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="5s")
    ports = cluster.get_listen_ports("aggregator-1")
    cluster.network.cut_link("site-2", ports)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number)
    error = submits.pop(2).wait_for_exit().expect_error(EXIT_REFUSED)
    assert any(f":{port}" in error["message"] for port in ports), error
    check_drop(cluster, workload, round_number, submits, 2)


@pytest.mark.parametrize("affected_sites", [[2, 4], [1, 2, 3, 4, 5]], ids=["two", "all"])
def test_slices_move_when_several_sites_cannot_reach_their_owner(start_cluster, workload, affected_sites):
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="5s")
    for site in affected_sites:
        cluster.network.cut_link(f"site-{site}", cluster.get_listen_ports("aggregator-1"))
    round_number = cluster.open_round()
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))
    workload.check_output(cluster.fetch_round(round_number, site=2))


def test_pause_of_a_site_does_not_use_up_its_leader_timeout(cluster, workload):
    round_number = cluster.open_round()
    coordinators = cluster.list_nodes("coordinator")
    for node in coordinators:
        cluster.signal_node(node, signal.SIGSTOP)
    submits = workload.start_submits(cluster, round_number, [1], leader_timeout="10s")
    time.sleep(1)
    submits[1].send_signal(signal.SIGSTOP)
    for node in coordinators:
        cluster.signal_node(node, signal.SIGCONT)
    time.sleep(10)
    cluster.wait_until_healthy()
    submits[1].send_signal(signal.SIGCONT)
    submits |= workload.start_submits(cluster, round_number, workload.sites[1:])
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("has_earlier_clients", [False, True])
def test_last_sites_that_reach_no_aggregator_are_dropped_before_the_deadline(
    start_cluster, tmp_path, has_earlier_clients
):
    """Only the accepted sites can show that the aggregators are reachable."""
    earlier_binary = get_release_binary("0.6.0") if has_earlier_clients else None
    workload = Workload(tmp_path / "updates", range(1, 8), element_count=10_000)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    isolated_sites = [5, 6, 7]
    for site in isolated_sites:
        for index in range(4):
            cluster.network.cut_link(f"site-{site}", cluster.get_listen_ports(f"aggregator-{index}"))
    round_number = cluster.open_round(pass_size=1, deadline="1h")
    binary = cluster.binary
    if has_earlier_clients:
        cluster.binary = earlier_binary
    submits = workload.start_submits(cluster, round_number)
    cluster.binary = binary
    for site in isolated_sites:
        error = submits.pop(site).wait_for_exit().expect_error(EXIT_REFUSED)
        assert error["error"] == "dropped_unreachable"
        assert "nor any other aggregator" in error["message"]
    workload.check_commit(cluster, round_number, submits)
