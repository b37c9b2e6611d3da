"""Sites and nodes that lack CPU time."""

import os

import pytest

from tests.support.command import BINARY, Process
from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import poll_until


@pytest.mark.large
@pytest.mark.isolated_cores
@known_bug(
    "K29", "a round of 10,000 sites barely advances when they share one core with all nodes", is_race=True
)
def test_round_of_10000_small_updates_ends_on_one_core():
    """The updates have 40 MB in all."""
    shape = ["--sites", 10_000, "--update-size", "4KB", "--aggregators", 2, "--slices", 2]
    bench = Process(["taskset", "-c", max(os.sched_getaffinity(0)), BINARY, "bench", *shape, "--json"])
    try:
        bench.wait_for_bytes_sent(1)
        has_ended = poll_until(lambda: not bench.is_running(), bool, 150)
    finally:
        # SIGTERM lets `bench` stop its nodes and sites.
        bench.child.terminate()
        result = bench.wait_for_exit()
    with check_promise():
        assert has_ended, result.last_line
    result.expect_success()
