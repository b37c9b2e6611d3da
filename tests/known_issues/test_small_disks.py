"""Faults on disks that just admit a round."""

import time

import pytest

from tests.support.command import EXIT_ABORTED
from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import list_failures, poll_until
from tests.support.workload import Workload


@known_bug("N189", "the copies that a failover made fill the disks", is_race=True)
def test_optimizer_round_outlasts_a_short_outage(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2, 3, 4], element_count=500_003)
    options = {
        "coordinators": 1,
        "slices": 12,
        "site_timeout": "5s",
        "keep_rounds": 1,
        "disk_limit": "4700kB",
    }
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    base = cluster.run_command("model", "publish", workload.model_path).expect_success()["round"]
    round_number = cluster.open_round(base=base, optimizer="nesterov", cutoff="10s", deadline="60s")
    submits = workload.start_submits(cluster, round_number, [1, 2, 3], base=base, max_rate="2MB/s")
    submits[4] = workload.start_submit(cluster, 4, round_number, base=base, max_rate="400kB/s")
    submits[4].wait_for_bytes_sent(workload.update_bytes / 2)
    cluster.kill_nodes("aggregator-1")
    time.sleep(6)
    cluster.start_nodes("aggregator-1")
    exit_codes = {submit.wait_for_exit(200).exit_code for submit in submits.values()}
    assert exit_codes <= {0, EXIT_ABORTED}
    with check_promise():
        assert exit_codes == {0}


@known_bug("N196", "a failover leaves uneven copies of a kept round, and no round opens", is_race=True)
def test_optimizer_round_opens_after_an_outage_during_the_previous_one(start_cluster, tmp_path):
    """The disks have about 5% more space than a round needs beside two evenly placed ones."""
    workload = Workload(tmp_path / "updates", [1, 2, 3], element_count=500_003)
    options = {"aggregators": 3, "coordinators": 1, "slices": 3, "keep_rounds": 2, "disk_limit": "16600kB"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    step = {"optimizer": "adam", "pass_size": 1}
    base = cluster.run_command("model", "publish", workload.model_path).expect_success()["round"]

    def open_round():
        return poll_until(
            lambda: cluster.run_command("round", "open", base=base, **step),
            lambda result: result.last_line.get("error") != "disk_full",
            30,
        )

    for has_outage in (False, False, True):
        if (opening := open_round()).last_line.get("error") == "disk_full":
            pytest.skip("a round was refused before the outage")
        round_number = opening.expect_success()["round"]
        submits = workload.start_submits(cluster, round_number, base=base, max_rate="1MB/s")
        if has_outage:
            submits[1].wait_for_bytes_sent(0.8 * workload.update_bytes)
            cluster.kill_nodes("aggregator-0")
            time.sleep(5)
            cluster.start_nodes("aggregator-0")
        if list_failures(submits.values(), 30):
            pytest.skip("the round did not commit within 30 s, as in N189")
        base = round_number
    result = open_round()
    with check_promise():
        assert result.last_line.get("error") != "disk_full", result.last_line
    result.expect_success()
