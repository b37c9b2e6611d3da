"""Aggregators that are paused repeatedly."""

import signal
import time

from tests.support.known_bugs import check_promise, known_bug
from tests.support.workload import Workload

# The leader's report timeout is 2 s.
PAUSE_SECONDS = 1.6
RUN_SECONDS = 0.05
DEADLINE_SECONDS = 50


@known_bug("N111", "a mostly paused aggregator delays the round past its deadline", is_race=True)
def test_round_meets_its_deadline_with_a_mostly_paused_aggregator(start_cluster, tmp_path):
    """The other three aggregators can receive all updates in 14 s."""
    workload = Workload(tmp_path / "updates", [1, 2, 3, 4], element_count=1_000_003)
    options = {"aggregators": 4, "slices": 8, "site_timeout": "10s", "max_ingress": "400kB/s"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    round_number = cluster.open_round(cutoff="20s", deadline=f"{DEADLINE_SECONDS}s")
    deadline = time.monotonic() + DEADLINE_SECONDS
    submits = workload.start_submits(cluster, round_number)
    while (is_running := any(s.is_running() for s in submits.values())) and time.monotonic() < deadline:
        time.sleep(RUN_SECONDS)
        try:
            cluster.signal_node("aggregator-0", signal.SIGSTOP)
            time.sleep(PAUSE_SECONDS)
        finally:
            cluster.signal_node("aggregator-0", signal.SIGCONT)
    with check_promise():
        assert not is_running, f"round {round_number} has not ended after {DEADLINE_SECONDS} s"
    workload.check_commit(cluster, round_number, submits)
