"""Reads of the coordinators' history file."""

import time

from tests.support.command import FAILPOINTS_BINARY, wait_until
from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import list_failures
from tests.support.workload import Workload
from tests.test_long_history import ROUND_COUNT, SLICE_COUNT, run_rounds, wait_for_cold_copies


@known_bug("K14", "a hung read of a cold round under the leader's lock stops all service")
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
    # A coordinator that starts from a snapshot has the cold rounds only in its history file.
    snapshot_path = cluster.get_data_directory("coordinator-0") / "raft/snapshot"
    old_snapshot = snapshot_path.read_bytes()
    while snapshot_path.read_bytes() == old_snapshot:
        for pin in [cluster.start_command("round", "pin", ROUND_COUNT) for _ in range(16)]:
            pin.wait_for_exit().expect_success()
    cluster.kill_nodes("coordinator-0")
    cluster.spawn_nodes(["coordinator-0"], failpoints="coordinator-history-read=pause")
    wait_until(lambda: cluster.get_pid("coordinator-0"), "start of the coordinator")
    time.sleep(5)
    failures = list_failures([cluster.start_command("round", "decline", round_number, site=1)], 15)
    with check_promise():
        assert failures == []
