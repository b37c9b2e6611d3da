"""Third copies: what they survive, and how they give up their disk space."""

import itertools

import numpy as np
import pytest

from tests.faults.stored_sums import list_copies
from tests.support.command import EXIT_ABORTED, EXIT_USAGE, wait_until
from tests.support.disks import flip_bit
from tests.support.optimizer import ExpectedRound
from tests.support.reference import assert_same_bits
from tests.support.workload import Workload


@pytest.fixture
def workload(tmp_path):
    return Workload(tmp_path / "updates", [1, 2], 1_000_000)


def list_holders(cluster, round_number):
    """Returns the holders of each slice."""
    copies = sorted((copy["slice"], copy["node"]) for copy in list_copies(cluster, round_number))
    return [[node for _, node in group] for _, group in itertools.groupby(copies, lambda copy: copy[0])]


def test_two_lost_disks_lose_no_result_and_no_optimizer_state(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=5)
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    expected = ExpectedRound({"vector": workload.vectors[1]})
    updates = {site: {"vector": vector} for site, vector in workload.vectors.items()}
    step = {"optimizer": "nesterov", "updates": "deltas", "learning_rate": 0.5, "momentum": 0.9}
    for base in (1, 2, 3):
        round_number = cluster.run_round(workload.paths, workload.weights, base=base, **step)
        expected = expected.apply_step(updates, workload.weights, **step)
        assert cluster.wait_for_third_copies()["tolerated_failure_count"] == 2
        lost_nodes = list_holders(cluster, round_number)[0][base % 2 :][:2]
        for node in lost_nodes:
            cluster.wipe_disk(node)
        assert_same_bits(np.load(cluster.fetch_round(round_number)), expected.result["vector"])
        cluster.start_nodes(*lost_nodes)


def test_round_aborts_at_its_deadline_while_every_holder_of_its_base_is_down(start_cluster, workload):
    options = {"coordinators": 1, "aggregators": 5, "slices": 1, "site_timeout": "1s"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    cluster.wait_for_third_copies()
    (holders,) = list_holders(cluster, 1)
    step = {"base": 1, "optimizer": "sgd", "updates": "deltas", "learning_rate": 1}
    round_number = cluster.open_round(deadline="10s", **step)
    cluster.kill_nodes(*holders)
    for submit in workload.start_submits(cluster, round_number, base=1).values():
        submit.wait_for_exit().expect_error(EXIT_ABORTED, "no holder of slice 0 of base round 1")
    cluster.start_nodes(holders[0])
    cluster.run_round(workload.paths, workload.weights, **step)


def test_setting_adds_third_copies_to_cold_rounds(start_cluster, workload):
    options = {"coordinators": 1, "aggregators": 4, "slices": 400, "copies": 2}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    for _ in range(4):
        cluster.run_round(workload.paths, workload.weights)
    wait_until(lambda: list(cluster.directory.glob("nodes/*/data/cold/0/1/*")), "cold round")
    assert cluster.wait_for_third_copies()["tolerated_failure_count"] == 1
    assert {len(holders) for holders in list_holders(cluster, 4)} == {2}

    assert cluster.run_command("settings", "set", copies=4).exit_code == EXIT_USAGE
    assert cluster.run_command("settings", "set", copies=3).expect_success()["copies"] == 3
    assert cluster.wait_for_third_copies()["tolerated_failure_count"] == 2
    for node in list_holders(cluster, 1)[0][:2]:
        cluster.wipe_disk(node)
    for round_number in range(1, 5):
        workload.check_output(cluster.fetch_round(round_number))


@pytest.mark.parametrize("slice_count", [8, 344], ids=["hot rounds", "cold rounds"])
def test_disks_hold_as_many_rounds_as_with_two_copies(start_cluster, workload, slice_count):
    """Each of 4 disks has space for 8.5 rounds with two copies."""
    disk_limit = int(8.5 / 2 * (workload.update_bytes + slice_count * 8192))
    options = {"coordinators": 1, "aggregators": 4, "slices": slice_count, "disk_limit": disk_limit}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    for round_number in range(1, 9):
        cluster.run_round(workload.paths, workload.weights)
        if round_number <= 2:
            assert cluster.wait_for_third_copies()["rounds_until_disk_full"] == 8 - round_number
    assert cluster.run_command("round", "open").last_line["error"] == "disk_full"
    cluster.wipe_disk("aggregator-0")
    for round_number in range(1, 9):
        workload.check_output(cluster.fetch_round(round_number))


def test_third_copy_stays_if_the_first_two_are_damaged(start_cluster, workload):
    """Each of 3 disks has space for 6.5 results, which 7 rounds with three copies exceed."""
    disk_limit = int(6.5 * (workload.update_bytes + 3 * 8192))
    options = {"coordinators": 1, "aggregators": 3, "slices": 3, "disk_limit": disk_limit}
    cluster = start_cluster(workload.model_path, workload.sites, copies=2, **options)
    workload.run_round(cluster)
    first_copies = list(cluster.directory.glob("nodes/*/data/sums/round-1-slice-0-*"))
    cluster.run_command("settings", "set", copies=3).expect_success()
    cluster.wait_for_third_copies()
    for path in first_copies:
        flip_bit(path, 5000)
    for _ in range(6):
        cluster.run_round(workload.paths, workload.weights)
    wait_until(lambda: len(list_holders(cluster, 1)[1]) == 2, "deletion of the third copies of round 1")
    workload.check_output(cluster.fetch_round(1))
