"""The alert rules and the dashboard in monitoring/, checked with `promtool` and against real nodes."""

import json
import re
import shutil
import socket

import pytest

from tests.support.command import REPOSITORY_DIRECTORY, Process, wait_until
from tests.support.monitor import fetch_metrics
from tests.test_archive_outages import start_follower

MONITORING_DIRECTORY = REPOSITORY_DIRECTORY / "monitoring"


def run_promtool(*arguments):
    if shutil.which("promtool") is None:
        pytest.skip("needs promtool on PATH")
    result = Process(["promtool", *arguments]).wait_for_exit()
    assert result.exit_code == 0, result.stdout + result.stderr


def test_alert_rules_fire_in_their_scenarios():
    run_promtool("test", "rules", MONITORING_DIRECTORY / "alerts_test.yml")


def test_dashboard_queries_parse(tmp_path):
    panels = json.loads((MONITORING_DIRECTORY / "dashboard.json").read_text())["panels"]
    queries = [
        target["expr"].replace("$__rate_interval", "1m") for panel in panels for target in panel["targets"]
    ]
    rules = [{"record": f"query_{index}", "expr": query} for index, query in enumerate(queries)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    run_promtool("check", "rules", tmp_path / "rules.yml")


def test_nodes_export_every_metric_of_the_rules_and_the_dashboard(cluster, workload):
    texts = [(MONITORING_DIRECTORY / name).read_text() for name in ("alerts.yml", "dashboard.json")]
    expected = set(re.findall(r"shardfold_\w*[a-z]\b", " ".join(texts)))
    workload.run_round(cluster)
    cluster.run_command("schedule", "set", every="20m").expect_success()
    with socket.socket() as refusing_store:
        refusing_store.bind(("127.0.0.1", 0))
        cluster.environment.update(
            AWS_ACCESS_KEY_ID="key",
            AWS_SECRET_ACCESS_KEY="secret",
            AWS_ENDPOINT_URL_S3=f"http://127.0.0.1:{refusing_store.getsockname()[1]}",
        )
        start_follower(cluster, "s3://models/run").kill()

    def list_missing_metrics():
        samples = [sample for node in cluster.list_nodes() for sample in fetch_metrics(cluster, node)]
        return expected - {sample.partition("{")[0] for sample in samples}

    wait_until(list_missing_metrics, "export of every metric", lambda missing: not missing)


def test_schedule_without_offers_degrades_the_cluster(cluster):
    cluster.run_command("schedule", "set", every="100ms", cutoff="100ms", deadline="1s").expect_success()
    metrics = wait_until(
        lambda: fetch_metrics(cluster, cluster.get_leader()),
        "six aborted rounds",
        lambda metrics: metrics.get("shardfold_cluster_consecutive_aborted_rounds", 0) >= 6,
    )
    assert metrics["shardfold_cluster_healthy"] == 0
    assert any("rounds were aborted" in warning for warning in cluster.get_status()["warnings"])
