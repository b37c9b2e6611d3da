"""P4: the cutoff and the deadline at their times, with no operator command."""

import signal
import time

import pytest

from tests.support.command import EXIT_REFUSED
from tests.support.workload import Workload


@pytest.fixture
def workload(tmp_path):
    return Workload(tmp_path / "updates", range(1, 4), element_count=2_000_003)


def sleep_until(time_ms):
    time.sleep(max(0, time_ms / 1000 - time.time()))


@pytest.mark.parametrize("fault", ["none", "restart", "pause"])
def test_cutoff_passes_while_the_coordinators_are_down(cluster, workload, fault):
    """The late offer is already waiting when the coordinators return, so it races their cutoff timer."""
    round_number = cluster.open_round(cutoff="15s", deadline="10m")
    submits = workload.start_submits(cluster, round_number, [2, 3])
    cluster.wait_for_offers(round_number, submits)
    cutoff_at_ms = cluster.show_round(round_number)["cutoff_at_ms"]
    coordinators = cluster.list_nodes("coordinator")
    if fault == "restart":
        cluster.kill_nodes(*coordinators)
    for node in coordinators if fault == "pause" else []:
        cluster.signal_node(node, signal.SIGSTOP)
    sleep_until(cutoff_at_ms)
    late = workload.start_submit(cluster, 1, round_number, leader_timeout="3m")
    time.sleep(1)
    for node in coordinators:
        cluster.signal_node(node, signal.SIGCONT)
    cluster.start_nodes(*coordinators)
    assert late.wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "late"
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("spool_limit", ["0B", "1GB"])
@pytest.mark.parametrize("slow_site", [1, 3])
@pytest.mark.parametrize("delay", ["rate", "late start", "pause"])
def test_equal_times_require_all_bytes_by_the_cutoff(start_cluster, workload, delay, slow_site, spool_limit):
    """The site offers in time, but its last byte cannot leave until 3 s after the deadline."""
    cluster = start_cluster(workload.model_path, workload.sites, spool_limit=spool_limit)
    round_number = cluster.open_round(cutoff="20s", deadline="20s")
    deadline_at_ms = cluster.show_round(round_number)["deadline_at_ms"]
    submits = workload.start_submits(cluster, round_number, set(workload.sites) - {slow_site})
    if delay == "late start":
        sleep_until(deadline_at_ms - 6000)
    upload_seconds = 5 if delay == "pause" else deadline_at_ms / 1000 + 3 - time.time()
    slow = workload.start_submit(cluster, slow_site, round_number, max_rate=workload.get_rate(upload_seconds))
    if delay == "pause":
        slow.wait_for_bytes_sent(workload.update_bytes / 2)
        slow.send_signal(signal.SIGSTOP)
        sleep_until(deadline_at_ms + 3000)
        slow.send_signal(signal.SIGCONT)
    error = slow.wait_for_exit().expect_error(EXIT_REFUSED)
    assert error["error"] in (
        ("dropped_overtime", "dropped_silent") if delay == "pause" else ("dropped_slow",)
    )
    workload.check_commit(cluster, round_number, submits)


def test_bytes_may_follow_the_cutoff_until_the_deadline(cluster, workload):
    round_number = cluster.open_round(cutoff="10s", deadline="10m")
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(15))
    workload.check_commit(cluster, round_number, submits)
    shown = cluster.show_round(round_number)
    assert shown["ended_at_ms"] > shown["cutoff_at_ms"]
