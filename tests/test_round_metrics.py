"""The metrics that sites send with their offers, and those that an evaluator attaches."""

import struct

import pytest
from playwright.sync_api import expect

from tests.support.command import BINARY, EXIT_ABORTED, EXIT_REFUSED, EXIT_USAGE, Process, wait_until
from tests.support.monitor import fetch_metrics, get_monitor_url
from tests.support.recovery import recover_after_all_reports, restore_coordinators, save_coordinators
from tests.test_backup import create_backup, publish_rounds, restore_backup
from tests.test_keys import add_operator
from tests.test_status_page import MARKUP, page  # noqa: F401

# ruff: noqa: F811


@pytest.fixture
def cluster(start_cluster, workload):
    """With this many slices, the coordinators keep only the last 4 to 8 rounds in memory."""
    return start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2, slices=256)


def format_metrics(metrics):
    return [f"--metric={name}={value}" for name, value in metrics.items()]


def start_submit(cluster, workload, site, round_number, metrics, **options):
    arguments = ["submit", workload.paths[site], *format_metrics(metrics)]
    return cluster.start_command(
        *arguments, site=site, round=round_number, weight=workload.weights[site], **options
    )


def commit_round(cluster, workload, metrics_by_site):
    number = cluster.open_round(metrics_by_site)
    submits = {site: start_submit(cluster, workload, site, number, m) for site, m in metrics_by_site.items()}
    workload.check_commit(cluster, number, submits)
    return number


def attach_metrics(cluster, round_number, metrics, **options):
    return cluster.run_command("round", "attach", round_number, *format_metrics(metrics), **options)


def select_metrics(record):
    return [record[key] for key in ("metrics", "metric_site_counts", "evaluation")]


def test_round_has_the_weighted_means_of_its_accepted_sites(cluster, workload):
    round_number, weights = cluster.open_round(), workload.weights
    dropped = start_submit(cluster, workload, 4, round_number, {"loss": 1000}, max_rate="1kB/s")
    cluster.wait_for_offers(round_number, [4])
    metrics_by_site = {1: {"loss": 2.31, "tokens": 7}, 2: {"loss": -0.5}, 3: {}}
    submits = {
        site: start_submit(cluster, workload, site, round_number, m) for site, m in metrics_by_site.items()
    }
    cluster.run_command("site", "revoke", 4).expect_success()
    workload.check_commit(cluster, round_number, submits)
    dropped.kill()

    loss = pytest.approx((weights[1] * 2.31 - weights[2] * 0.5) / (weights[1] + weights[2]), rel=1e-12)
    expected = [{"loss": loss, "tokens": 7}, {"loss": 2, "tokens": 1}, {}]
    assert select_metrics(cluster.show_round(round_number)) == expected
    assert select_metrics(cluster.run_command("audit", "rounds").lines[0]) == expected
    # The mean of one site is that site's value.
    site_view = cluster.run_command("round", "show", round_number, site=3).expect_success()
    assert select_metrics(site_view) == [{"loss": loss}, {}, {}]
    arguments = [BINARY, "round", "show", round_number, "--profile", cluster.get_profile()]
    text = Process(arguments).wait_for_exit().stdout
    assert "metric    tokens=7.0 (sites: 1)" in text


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--metric=loss"], "NAME=NUMBER"),
        (["--metric=loss=nan"], "finite"),
        (["--metric=loss=1e101"], "finite"),
        (["--metric==1"], "1 to 64 bytes"),
        ([f"--metric={'x' * 65}=1"], "1 to 64 bytes"),
        (["--metric=a\x1bb=1"], "control character"),
        (["--metric=loss=1", "--metric=loss=2"], "twice"),
        ([f"--metric=m{index}=1" for index in range(17)], "limit of 16"),
    ],
)
def test_invalid_metric_makes_no_offer(cluster, workload, arguments, cause):
    round_number = cluster.open_round()
    submit = cluster.run_command("submit", workload.paths[1], *arguments, site=1, round=round_number)
    submit.expect_error(EXIT_USAGE, cause)
    assert cluster.show_round(round_number)["offered"] == []


def test_evaluation_of_a_cold_round_outlasts_a_restore(cluster, workload):
    snapshots, evaluator = save_coordinators(cluster), add_operator(cluster, "evaluator", role="reader")
    first = commit_round(cluster, workload, {1: {"loss": 3}, 2: {"loss": 3}})
    live = cluster.open_round()
    assert attach_metrics(cluster, live, {"a": 1}).expect_error(EXIT_REFUSED)["error"] == "not_committed"
    cluster.run_command("round", "abort", live).expect_success()
    attach_metrics(cluster, live, {"a": 1}).expect_error(EXIT_ABORTED)
    assert attach_metrics(cluster, 99, {"a": 1}).expect_error(EXIT_REFUSED)["error"] == "not_found"
    assert (
        attach_metrics(cluster, first, {"a": 1}, site=1).expect_error(EXIT_REFUSED)["error"] == "unauthorized"
    )
    publish_rounds(cluster, workload.paths[4], 9)

    for metrics in ({"accuracy": 0.5, "source": 2}, {"accuracy": 0.75}):
        attach_metrics(cluster, first, metrics, profile=evaluator).expect_success()
    too_many = {f"m{index}": 0 for index in range(15)}
    attach_metrics(cluster, first, too_many).expect_error(EXIT_USAGE, "limit of 16")
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)

    expected = [{"loss": 3}, {"loss": 2}, {"accuracy": 0.75, "source": 2}]
    assert select_metrics(cluster.show_round(first)) == expected
    assert select_metrics(cluster.run_command("audit", "rounds").lines[0]) == expected
    actions = cluster.run_command("audit", "actions").lines[:-1]
    attached = [item["parameters"] for item in actions if item["caller"] == "operator evaluator"]
    assert attached[0] == {"round": first, "metrics": [["accuracy", 0.5], ["source", 2]]}


def test_names_stay_text_in_prometheus_and_on_the_status_page(cluster, workload, page):
    page.goto(get_monitor_url(cluster, "coordinator-0"))
    expect(page.locator("#health")).to_have_text("Healthy")
    expect(page.locator("#metrics")).to_be_hidden()
    for loss in (3, 2):
        metrics = {"loss": loss, MARKUP: 1, "site": 5}
        last = commit_round(cluster, workload, {1: metrics, 2: metrics})
    expect(page.locator("figure")).to_have_count(3)
    attach_metrics(cluster, last, {'a\\"} 1': 0.25}).expect_success()

    loss_chart = page.locator("figure", has_text="loss")
    expect(loss_chart).to_contain_text(f"2 in round {last} (mean of the sites)")
    heights = [float(circle.get_attribute("cy")) for circle in loss_chart.locator("circle").all()]
    assert len(heights) == 2 and heights[0] < heights[1]
    expect(page.locator("figure", has_text="evaluation")).to_contain_text(f'a\\"}} 1 0.25 in round {last}')
    expect(page.locator("#metric-charts")).to_contain_text(MARKUP)
    assert page.locator("img").count() == 0

    expected = {
        'shardfold_cluster_site_metric{name="loss"}': 2,
        r'shardfold_cluster_evaluation_metric{name="a\\\"} 1"}': 0.25,
    }
    wait_until(
        lambda: fetch_metrics(cluster, "coordinator-0"),
        "samples of the metrics",
        lambda samples: samples.items() >= expected.items(),
    )


def test_backup_has_no_metric_of_a_site_and_its_round_gets_no_partial_mean(cluster, workload):
    number, loss = cluster.open_round([1, 2]), 1.23456789
    first = start_submit(cluster, workload, 1, number, {"loss": loss})
    cluster.wait_for_offers(number, [1])
    backup_path = create_backup(cluster)
    assert struct.pack(">d", loss) not in backup_path.read_bytes()
    cluster.kill_nodes("coordinator-0")
    restore_backup(cluster, backup_path, "coordinator-0", "--replace").expect_success()
    cluster.start_nodes("coordinator-0")
    cluster.wait_until_healthy()
    second = start_submit(cluster, workload, 2, number, {"loss": 9})
    workload.check_commit(cluster, number, {1: first, 2: second})
    assert cluster.show_round(number)["metrics"] == {}
