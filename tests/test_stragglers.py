"""`round explain` names what a round waits for, and a site that keeps failing stops costing the others."""

import signal

import pytest

from tests.support.command import wait_until
from tests.support.workload import Workload


@pytest.fixture
def workload(tmp_path):
    return Workload(tmp_path / "updates", range(1, 6), element_count=4_000_037)


def explain_round(cluster, round_number):
    return cluster.run_command("round", "explain", round_number).expect_success()


def wait_for_finding(cluster, round_number, text):
    wait_until(
        lambda: explain_round(cluster, round_number)["findings"],
        f"a finding with {text!r}",
        lambda findings: any(text in finding for finding in findings),
    )


def test_explain_names_the_absent_the_stalled_and_the_slowest_site(cluster, workload):
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [1, 2, 4, 5])
    wait_for_finding(cluster, round_number, "waiting for an offer from site 3,")
    submits[3] = workload.start_submit(cluster, 3, round_number, max_rate=workload.get_rate(6))
    submits[3].wait_for_bytes_sent(1)
    submits[3].send_signal(signal.SIGSTOP)
    wait_for_finding(cluster, round_number, "No bytes are arriving from site 3.")
    submits[3].send_signal(signal.SIGCONT)
    workload.check_commit(cluster, round_number, submits)
    explanation = explain_round(cluster, round_number)
    assert explanation["stragglers"][0]["site"] == 3
    _, times = explanation["aggregators"][0]
    assert times["site_ms"] >= 5000


def test_explain_names_the_lost_aggregator(cluster, workload):
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, max_rate=workload.get_rate(6))
    submits[1].wait_for_bytes_sent(1)
    cluster.kill_nodes("aggregator-2")
    workload.check_commit(cluster, round_number, submits)
    assert "8 slices moved away from aggregator-2." in explain_round(cluster, round_number)["findings"]


@pytest.mark.parametrize("fault", ["freezes", "trickles"])
def test_site_that_keeps_failing_stops_costing_resends(start_cluster, workload, fault):
    cluster = start_cluster(workload.model_path, workload.sites, spool_limit="0B", site_timeout="5s")
    resent_bytes = []
    for _ in range(3):
        round_number = cluster.open_round(cutoff="30s", deadline="30s")
        rate = workload.get_rate(4 if fault == "freezes" else 200)
        # An offer after a pause invalidates the sum of the earlier ones, which also resends.
        failing = workload.start_submit(cluster, 2, round_number, max_rate=rate)
        cluster.wait_for_offers(round_number, [2])
        submits = workload.start_submits(cluster, round_number, [1, 3, 4, 5])
        if fault == "freezes":
            failing.wait_for_bytes_sent(0.3 * workload.update_bytes)
            failing.send_signal(signal.SIGSTOP)
        workload.check_commit(cluster, round_number, submits)
        failing.kill()
        resent_bytes.append(explain_round(cluster, round_number)["resent_bytes"])
    assert resent_bytes[0] > 0
    assert max(resent_bytes) < len(submits) * workload.update_bytes
    assert resent_bytes[2] == 0
