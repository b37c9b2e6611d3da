"""Disks that barely hold a round."""

import time

from tests.support.known_bugs import check_promise, known_bug
from tests.support.workload import Workload


@known_bug(
    "N102", "a round waits for an aggregator in a crash loop whose slices fit nowhere else", is_race=True
)
def test_round_ends_while_an_aggregator_keeps_restarting_beside_a_full_disk(start_cluster, tmp_path):
    """One slice takes 5 s at `max_ingress`, so no incarnation can finish one."""
    workload = Workload(tmp_path / "updates", range(1, 7), element_count=1_000_003)
    options = {"aggregators": 2, "coordinators": 1, "slices": 8, "site_timeout": "5s"}
    cluster = start_cluster(
        workload.model_path, workload.sites, max_ingress="600kB/s", disk_limit="15MB", **options
    )
    round_number = cluster.open_round(pass_size=1, cutoff="10s", deadline="10s")
    workload.start_submits(cluster, round_number)
    deadline = time.monotonic() + 45
    while (state := cluster.show_round(round_number)["state"]) not in ("committed", "aborted"):
        with check_promise():
            assert time.monotonic() < deadline, state
        cluster.kill_nodes("aggregator-0")
        cluster.start_nodes("aggregator-0")
        time.sleep(1)
