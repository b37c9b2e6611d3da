"""Several aggregators on one machine: each slice needs a copy in two failure domains."""

import shutil

import pytest

from tests.faults.stored_sums import list_copies
from tests.support.command import EXIT_REFUSED, EXIT_USAGE, run_shardfold, wait_until

FIRST_HOST = ["aggregator-0", "aggregator-1"]
SECOND_HOST = ["aggregator-2", "aggregator-3"]
SLICE_COUNT = 8


@pytest.fixture
def cluster(start_cluster, workload):
    return start_cluster(
        workload.model_path, workload.sites, aggregators=4, aggregators_per_domain=2, slices=SLICE_COUNT
    )


def list_held_slices(cluster, round_number, nodes):
    return {copy["slice"] for copy in list_copies(cluster, round_number) if copy["node"] in nodes}


def test_round_waits_for_a_second_failure_domain(cluster, workload):
    cluster.kill_nodes(*SECOND_HOST)
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number)
    wait_until(lambda: len(list_held_slices(cluster, round_number, FIRST_HOST)) == SLICE_COUNT, "sealed sums")
    findings = cluster.run_command("round", "explain", round_number).expect_success()["findings"]
    assert any("second failure domain" in finding for finding in findings), findings
    assert cluster.show_round(round_number)["accepted"] == []

    cluster.start_nodes(*SECOND_HOST)
    workload.check_commit(cluster, round_number, submits)
    cluster.kill_nodes(*FIRST_HOST)
    workload.check_output(cluster.fetch_round(round_number))


def test_round_with_both_copies_in_one_domain_is_repaired(cluster, workload):
    round_number = workload.run_round(cluster)
    cluster.kill_nodes(*FIRST_HOST, *SECOND_HOST)
    first, second = (cluster.get_data_directory(node) / "sums" for node in FIRST_HOST)
    shutil.copytree(first, second, dirs_exist_ok=True)
    shutil.copytree(second, first, dirs_exist_ok=True)
    for node in SECOND_HOST:
        cluster.wipe_disk(node)
    cluster.start_nodes(*FIRST_HOST)
    wait_until(lambda: cluster.get_status()["under_replicated_slice_count"] == SLICE_COUNT, "missing copies")

    cluster.start_nodes(*SECOND_HOST)
    cluster.wait_until_healthy()
    cluster.kill_nodes(*FIRST_HOST)
    assert len(list_held_slices(cluster, round_number, SECOND_HOST)) == SLICE_COUNT
    workload.check_output(cluster.fetch_round(round_number))


def test_drain_keeps_a_copy_in_each_domain(cluster, workload):
    round_number = workload.run_round(cluster)
    cluster.run_command("node", "drain", "aggregator-2", "--wait").expect_success()
    assert len(list_held_slices(cluster, round_number, ["aggregator-3"])) == SLICE_COUNT
    for command in ("drain", "remove"):
        cluster.run_command("node", command, "aggregator-3").expect_error(EXIT_REFUSED, "2 failure domains")


@pytest.mark.parametrize(
    ("entries", "cause"),
    [
        ([("10.0.0.1:1", None), ("10.0.0.1:2", None)], "2 failure domains"),
        ([("10.0.0.1", "rack"), ("10.0.0.2", "rack")], "2 failure domains"),
        ([("10.0.0.1:1", "left"), ("10.0.0.1:2", "right")], "share the host 10.0.0.1"),
        ([("10.0.0.1:1", "rack"), ("10.0.0.1:2", None), ("10.0.0.2", None)], "share the host 10.0.0.1"),
        ([("10.0.0.1", "rack"), ("10.0.0.2", "Rack ")], "differ only in case or spaces"),
    ],
)
def test_init_refuses_copies_that_one_failure_destroys(tmp_path, workload, entries, cause):
    inventory = '[[coordinator]]\nname = "c"\naddress = "10.0.0.9"\n'
    for index, (address, domain) in enumerate(entries):
        inventory += f'[[aggregator]]\nname = "a{index}"\naddress = "{address}"\n'
        inventory += f'failure_domain = "{domain}"\n' if domain else ""
    (tmp_path / "hosts.toml").write_text(inventory)
    arguments = ["--like", workload.model_path, "--inventory", tmp_path / "hosts.toml"]
    run_shardfold("init", tmp_path / "cluster", *arguments).expect_error(EXIT_USAGE, cause)
    assert not (tmp_path / "cluster").exists()
