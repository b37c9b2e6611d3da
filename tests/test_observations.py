"""What `site list` and `round explain` tell, also after a change of leader."""

import re
import subprocess
import time

import pytest

from tests.faults.observations import ObservationChecker
from tests.support.cluster import Cluster
from tests.support.command import BINARY, wait_until
from tests.support.monitor import fetch_page_data
from tests.support.recovery import recover_after_all_reports, restore_coordinators, save_coordinators
from tests.support.workload import Workload


def list_sites(cluster: Cluster) -> dict[int, dict]:
    return {info["site"]: info for info in cluster.run_command("site", "list").expect_success()["sites"]}


def explain_round(cluster: Cluster, round_number: int) -> dict:
    return cluster.run_command("round", "explain", round_number).expect_success()


def wait_for_measurements(cluster: Cluster) -> None:
    """Waits until every coordinator has those of the last round. A cached page can lack that round."""
    round_number = cluster.get_status()["latest_committed_round"]

    def has_measurements(listed: dict) -> bool:
        return listed["round"] == round_number and any(
            "The period took" in line for line in listed["findings"]
        )

    for node in cluster.list_nodes("coordinator"):
        wait_until(
            lambda node=node: fetch_page_data(cluster, node)["rounds"][0],
            f"the measurements on {node}",
            has_measurements,
        )


def replace_leader(cluster: Cluster) -> None:
    wait_for_measurements(cluster)
    cluster.kill_nodes(cluster.get_leader())


def test_site_list_keeps_versions_and_contacts_across_a_change_of_leader(cluster, workload):
    started_at_ms = cluster.get_status()["now_ms"]
    round_number = cluster.open_round([1, 2])
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number, [1, 2]))
    release = cluster.get_status()["nodes"][0]["version"]
    before = list_sites(cluster)
    replace_leader(cluster)
    for sites in [before, list_sites(cluster)]:
        assert [info["version"] for info in sites.values()] == [release, release, None, None]
        assert started_at_ms <= sites[1]["last_contact_at_ms"] <= cluster.get_status()["now_ms"]
        assert sites[3]["last_contact_at_ms"] is None

    cluster.fetch_round(round_number, site=1)
    assert list_sites(cluster)[1]["last_contact_at_ms"] > before[1]["last_contact_at_ms"]
    text = subprocess.check_output([BINARY, "site", "list", "--profile", cluster.get_profile()], text=True)
    assert re.search(rf"VERSION +LAST CONTACT.*\n1 .* {re.escape(release)} +20\d\d-.*\n.*\n3 .* - +-\n", text)


def test_explanation_divides_the_period_and_survives_a_change_of_leader(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=4_000_000)
    cluster = start_cluster(workload.model_path, workload.sites)
    first_round = cluster.run_round(workload.paths, workload.weights)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [1])
    cluster.wait_for_offers(round_number, [1])
    time.sleep(1)
    cluster.fetch_round(first_round, site=2)
    time.sleep(2)
    submits |= workload.start_submits(cluster, round_number, [2], max_rate=workload.get_rate(4))
    workload.check_commit(cluster, round_number, submits)

    explanation = explain_round(cluster, round_number)
    period = explanation["period"]
    ends_ms = [cluster.show_round(number)["ended_at_ms"] for number in [first_round, round_number]]
    assert period["period_ms"] == sum(period["last"].values()) == ends_ms[1] - ends_ms[0]
    assert (period["site_count"], period["last_site"]) == (2, 2)
    minimums = {"download_ms": 1000, "training_ms": 2000, "hashing_ms": 1, "upload_ms": 3000}
    assert all(period["last"][part] >= minimum for part, minimum in minimums.items()), period
    assert period["mean"]["download_ms"] == period["last"]["download_ms"] // 2
    assert explanation["aggregators"] and explanation["received_bytes"] > 0

    replace_leader(cluster)
    assert explain_round(cluster, round_number) == explanation


def test_restore_returns_to_the_observations_of_the_backup(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)

    def commit_round(sites):
        round_number = cluster.run_round({site: workload.paths[site] for site in sites}, workload.weights)
        wait_for_measurements(cluster)
        return round_number

    saved_round = commit_round([1, 2])
    explanation, snapshots = explain_round(cluster, saved_round), save_coordinators(cluster)
    later_round = commit_round([2, 3])
    checker = ObservationChecker(cluster)
    checker.check_measurements(has_restored=False)
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    assert explain_round(cluster, saved_round) == explanation
    assert "No measurements of the round are kept." in explain_round(cluster, later_round)["findings"]
    # The fault harness permits this loss only after a restore.
    with pytest.raises(AssertionError, match="No measurements"):
        checker.check_measurements(has_restored=False)
    checker.check_measurements(has_restored=True)
    assert [site for site, info in list_sites(cluster).items() if info["version"]] == [1, 2]
    assert explain_round(cluster, commit_round([3, 4]))["period"]["site_count"] == 2
