"""Reads of the coordinators' history file that hang or meet damage."""

import os
import random
import re
import struct
import time

import pytest

from tests.support.command import FAILPOINTS_BINARY, wait_until
from tests.support.polling import list_failures
from tests.support.workload import Workload
from tests.test_long_history import ROUND_COUNT, SLICE_COUNT, run_rounds, wait_for_cold_copies


def force_snapshot(cluster, node):
    """A coordinator that starts from a snapshot has the cold rounds only in its history file."""
    snapshot_path = cluster.get_data_directory(node) / "raft/snapshot"
    old_snapshot = snapshot_path.read_bytes()
    while snapshot_path.read_bytes() == old_snapshot:
        for pin in [cluster.start_command("round", "pin", ROUND_COUNT) for _ in range(16)]:
            pin.wait_for_exit().expect_success()


def test_hung_read_of_a_cold_base_blocks_no_other_request(start_cluster, tmp_path):
    workload = Workload(tmp_path, [1, 2], 10_003)
    cluster = start_cluster(
        workload.model_path,
        [1, 2],
        binary=FAILPOINTS_BINARY,
        slices=SLICE_COUNT,
        coordinators=1,
        aggregators=2,
    )
    run_rounds(cluster, workload, range(1, ROUND_COUNT + 1))
    wait_for_cold_copies(cluster, 3, 2)
    round_number = cluster.open_round(base=1, optimizer="sgd", learning_rate=1)
    force_snapshot(cluster, "coordinator-0")
    cluster.kill_nodes("coordinator-0")
    cluster.spawn_nodes(["coordinator-0"], failpoints="coordinator-history-read=pause")
    wait_until(lambda: cluster.get_pid("coordinator-0"), "start of the coordinator")
    time.sleep(5)
    failures = list_failures([cluster.start_command("round", "decline", round_number, site=1)], 15)
    assert failures == []


@pytest.mark.parametrize("opening", ["previous round", "stale bases", "schedule", "live base"])
def test_hung_read_for_an_opening_blocks_no_other_request(start_cluster, tmp_path, opening):
    """Only the first round has sites. The cold rollbacks that follow it each continue the one before."""
    workload, node = Workload(tmp_path, [1, 2], 10_003), "coordinator-0"
    options = {"slices": SLICE_COUNT, "coordinators": 1, "aggregators": 2}
    cluster = start_cluster(workload.model_path, [1, 2], binary=FAILPOINTS_BINARY, **options)
    workload.run_round(cluster)
    for base in range(1, ROUND_COUNT):
        cluster.run_command("model", "rollback", base).expect_success()
    wait_for_cold_copies(cluster, 3, 2)
    stale_options = {"updates": "deltas", "max_staleness": ROUND_COUNT}
    if opening != "previous round":
        live_round = cluster.open_round(base=1 if opening == "live base" else None)
    if opening == "schedule":
        cluster.run_command("schedule", "set", every="1h", base="latest", **stale_options).expect_success()
    force_snapshot(cluster, node)
    cluster.kill_nodes(node)
    cluster.spawn_nodes([node], failpoints="coordinator-history-read=pause")
    assert list_failures([cluster.start_command("round", "show", ROUND_COUNT)], 60) == []
    if opening in ("stale bases", "schedule"):
        cluster.run_command("round", "abort", live_round).expect_success()
    if opening == "previous round":
        cluster.start_command("round", "open")
    elif opening == "stale bases":
        cluster.start_command("round", "open", base=ROUND_COUNT, **stale_options)
    time.sleep(5)
    assert list_failures([cluster.start_command("round", "show", ROUND_COUNT)], 15) == []


def flip_row_key(path):
    """The index has the keys (round, version), and the rows (version, round). Rounds 1 and 2 share one."""
    content = path.read_bytes()
    version = re.search(rb"\x01\0{7}([^\0].\0{6})\x02\0{7}\1", content, re.DOTALL)[1]
    matches = list(re.finditer(re.escape(version + struct.pack("<Q", 2)), content))
    assert matches
    with path.open("r+b") as file:
        for match in matches:
            os.pwrite(file.fileno(), b"\x01", match.end() - 1)


def test_follower_with_a_damaged_row_stops_instead_of_missing_a_pin(start_cluster, tmp_path):
    workload = Workload(tmp_path, [1, 2], 10_003)
    cluster = start_cluster(workload.model_path, [1, 2], slices=SLICE_COUNT, aggregators=2)
    run_rounds(cluster, workload, range(1, ROUND_COUNT + 1))
    # The records of these actions displace the rounds from the file's cache of 1 MiB.
    table_path, generator = tmp_path / "sites.csv", random.Random(0)
    table_path.write_text(
        "site,name\n" + "".join(f"{site},{generator.randbytes(100).hex()}\n" for site in range(3, 503))
    )
    for _ in range(60):
        cluster.run_command("site", "invite", csv=table_path).expect_success()
    damaged = min(set(cluster.list_nodes("coordinator")) - {cluster.get_leader()})
    force_snapshot(cluster, damaged)
    cluster.kill_nodes(damaged)
    cluster.start_nodes(damaged)
    cluster.wait_until_healthy()
    flip_row_key(cluster.get_data_directory(damaged) / "raft/history.redb")
    assert cluster.run_command("round", "pin", 2).expect_success()["is_pinned"]
    log_path = cluster.directory / "nodes" / damaged / "log"
    outcome = wait_until(
        lambda: re.search("refused change_round|history file cannot", log_path.read_text()),
        "pin",
        timeout_seconds=60,
    )
    assert outcome[0] == "history file cannot"
    wait_until(lambda: not cluster.get_pid(damaged), "exit")
    cluster.start_nodes(damaged)
    cluster.wait_until_healthy()
