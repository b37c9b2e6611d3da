"""Outages and restarts of an aggregator, on disks that just admit a round."""

import time

import pytest

from tests.support.command import wait_until
from tests.support.polling import list_failures
from tests.support.workload import Workload


def wait_for_opening(cluster, **options):
    result = wait_until(
        lambda: cluster.run_command("round", "open", **options),
        "space for a round",
        lambda result: result.last_line.get("error") != "disk_full",
        timeout_seconds=30,
    )
    return result.expect_success()["round"]


@pytest.mark.parametrize("disk_limit", ["4400kB", "4700kB", "5000kB", "5300kB", "5600kB", "6200kB"])
def test_optimizer_round_outlasts_a_short_outage(start_cluster, tmp_path, disk_limit):
    """The round needs 4.2 MB on each of four disks, or 5.6 MB on each of three."""
    workload = Workload(tmp_path / "updates", [1, 2, 3, 4], element_count=500_003)
    options = {"coordinators": 1, "slices": 12, "site_timeout": "5s", "keep_rounds": 1}
    cluster = start_cluster(workload.model_path, workload.sites, disk_limit=disk_limit, **options)
    base = cluster.run_command("model", "publish", workload.model_path).expect_success()["round"]
    round_number = cluster.open_round(base=base, optimizer="nesterov", cutoff="10s", deadline="60s")
    submits = workload.start_submits(cluster, round_number, [1, 2, 3], base=base, max_rate="2MB/s")
    submits[4] = workload.start_submit(cluster, 4, round_number, base=base, max_rate="400kB/s")
    submits[4].wait_for_bytes_sent(workload.update_bytes / 2)
    cluster.kill_nodes("aggregator-1")
    time.sleep(6)
    cluster.start_nodes("aggregator-1")
    assert {submit.wait_for_exit(200).exit_code for submit in submits.values()} == {0}


@pytest.mark.parametrize("disk_limit", ["16600kB", "18MB", "19MB", "21MB"])
def test_optimizer_round_opens_after_an_outage_during_the_previous_one(start_cluster, tmp_path, disk_limit):
    """The smallest disks have about 5% more space than a round needs beside two evenly placed ones."""
    workload = Workload(tmp_path / "updates", [1, 2, 3], element_count=500_003)
    options = {"aggregators": 3, "coordinators": 1, "slices": 3, "keep_rounds": 2, "disk_limit": disk_limit}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    base = cluster.run_command("model", "publish", workload.model_path).expect_success()["round"]
    for has_outage in (False, False, True, False):
        round_number = wait_for_opening(cluster, base=base, optimizer="adam", pass_size=1)
        submits = workload.start_submits(cluster, round_number, base=base, max_rate="1MB/s")
        if has_outage:
            submits[1].wait_for_bytes_sent(0.8 * workload.update_bytes)
            cluster.kill_nodes("aggregator-0")
            time.sleep(5)
            cluster.start_nodes("aggregator-0")
        assert not list_failures(submits.values(), 30)
        base = round_number


@pytest.mark.parametrize("down_seconds", [0, 3])
def test_round_aborts_while_an_aggregator_keeps_restarting_beside_a_full_disk(
    start_cluster, tmp_path, down_seconds
):
    """One slice takes 5 s at `max_ingress`, so no incarnation can finish one."""
    workload = Workload(tmp_path / "updates", range(1, 7), element_count=1_000_003)
    options = {"aggregators": 2, "coordinators": 1, "slices": 8, "site_timeout": "5s"}
    cluster = start_cluster(
        workload.model_path, workload.sites, max_ingress="600kB/s", disk_limit="15MB", **options
    )
    round_number = cluster.open_round(pass_size=1, cutoff="10s", deadline="10s")
    workload.start_submits(cluster, round_number)
    deadline = time.monotonic() + 45
    while (shown := cluster.show_round(round_number))["state"] not in ("committed", "aborted"):
        assert time.monotonic() < deadline, shown["state"]
        cluster.kill_nodes("aggregator-0")
        time.sleep(down_seconds)
        cluster.start_nodes("aggregator-0")
        time.sleep(1)
    assert "aggregator-0 still kept restarting" in str(shown)
