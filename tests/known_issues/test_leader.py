"""A leader that a site cannot reach, or whose read of the history file hangs."""

import time

import pytest

from tests.support.command import FAILPOINTS_BINARY
from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import list_failures
from tests.support.workload import Workload
from tests.test_history_file import force_snapshot
from tests.test_long_history import ROUND_COUNT, SLICE_COUNT, wait_for_cold_copies


@known_bug(
    "H11", "a site that cannot reach the leader in the last 2 s before the cutoff is late", is_race=True
)
def test_site_that_starts_just_before_the_cutoff_is_relayed_in_time(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1, 2, 3], isolated=True, aggregators=2)
    cluster.wait_until_healthy()
    cluster.network.cut_link("site-3", cluster.get_listen_ports(cluster.get_leader()))
    round_number = cluster.open_round(cutoff="8s")
    workload.start_submits(cluster, round_number, [1, 2])
    cutoff_at = cluster.show_round(round_number)["cutoff_at_ms"] / 1000
    time.sleep(max(0, cutoff_at - 1.5 - time.time()))
    submit = workload.start_submit(cluster, 3, round_number)
    if time.time() > cutoff_at - 1:
        pytest.skip("the submit started less than 1 s before the cutoff")
    result = submit.wait_for_exit()
    with check_promise():
        assert result.last_line.get("error") != "late"
    result.expect_success()


@known_bug("K14", "an opening reads a cold previous round under the leader's lock")
def test_hung_read_during_an_opening_blocks_no_other_request(start_cluster, tmp_path):
    workload, node = Workload(tmp_path, [1, 2], 10_003), "coordinator-0"
    options = {"slices": SLICE_COUNT, "coordinators": 1, "aggregators": 2}
    cluster = start_cluster(workload.model_path, [1, 2], binary=FAILPOINTS_BINARY, **options)
    workload.run_round(cluster)
    for _ in range(ROUND_COUNT - 1):
        cluster.run_command("model", "publish", workload.model_path).expect_success()
    wait_for_cold_copies(cluster, 3, 2)
    force_snapshot(cluster, node)
    cluster.kill_nodes(node)
    cluster.start_nodes(node, failpoints="coordinator-history-read=pause")
    cluster.show_round(ROUND_COUNT)
    cluster.start_command("round", "open")
    time.sleep(5)
    failures = list_failures([cluster.start_command("round", "show", ROUND_COUNT)], 15)
    with check_promise():
        assert failures == []
