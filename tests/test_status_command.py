"""`status --wait`, and its text for a large cluster."""

import subprocess

from tests.support.command import BINARY, EXIT_UNAVAILABLE, EXIT_USAGE, wait_until


def test_wait_returns_once_the_cluster_is_healthy(cluster):
    cluster.run_command("status", timeout="1s").expect_error(EXIT_USAGE, "--wait")
    cluster.kill_nodes("aggregator-0")
    wait_until(lambda: cluster.get_status()["health"] == "degraded", "degraded cluster")
    error = cluster.run_command("status", wait="healthy", timeout="1s").expect_error(
        EXIT_UNAVAILABLE, "degraded after --timeout 1s"
    )
    assert [node["name"] for node in error["nodes"] if node["state"] == "down"] == ["aggregator-0"]

    cluster.kill_nodes(*cluster.list_nodes("coordinator"))
    waiting = cluster.start_command("status", wait="healthy")
    cluster.run_command("status", wait="healthy", timeout="1s").expect_error(EXIT_UNAVAILABLE)
    assert waiting.is_running()
    cluster.start_nodes(*cluster.list_nodes("coordinator"), "aggregator-0")
    assert waiting.wait_for_exit().expect_success()["healthy"]


def test_text_summarizes_many_aggregators_and_lists_the_exceptions(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=18, coordinators=1)
    cluster.kill_nodes("aggregator-7")

    def read_text(*options):
        command = [BINARY, "status", "--profile", cluster.get_profile(), *options]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    def list_rows(text):
        return [line.split()[:2] for line in text.splitlines() if line.startswith(("aggregator-", "coord"))]

    expected_rows = [["aggregator-7", "down"], ["coordinator-0", "up"]]
    text = wait_until(read_text, "one exception", lambda text: sorted(list_rows(text)) == expected_rows)
    assert "17 more aggregators are up" in text and "Least disk space: aggregator-" in text
    assert len(list_rows(read_text("--all-nodes"))) == 19
