"""Disk space after the replacement of a disk."""

import time

from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import poll_until
from tests.support.workload import Workload

SLICE_COUNT = 12
RESULT_BYTES = 4_800_000 + SLICE_COUNT * 8192


@known_bug("K13", "repairs fill the other disks, and no copy moves to the empty one", is_race=True)
def test_round_opens_after_an_aggregator_returns_with_an_empty_disk(start_cluster, tmp_path):
    """The bug needs the repairs to end during the outage."""
    workload = Workload(tmp_path / "updates", [1, 2], element_count=1_200_000)
    options = {"slices": SLICE_COUNT, "keep_rounds": 3, "disk_limit": int(3.7 * RESULT_BYTES)}
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=3, coordinators=1, **options)
    cluster.run_command("round", "pin", cluster.run_round(workload.paths)).expect_success()
    # A new leader delays retention by 30 s.
    time.sleep(32)
    for _ in range(6):
        cluster.run_round(workload.paths)
    time.sleep(2)
    cluster.wipe_disk("aggregator-0")
    time.sleep(10)
    cluster.start_nodes("aggregator-0")
    opening = poll_until(
        lambda: cluster.run_command("round", "open"), lambda result: not result.exit_code, 30
    )
    with check_promise():
        assert opening.last_line.get("error") != "disk_full", opening.last_line
    opening.expect_success()
