"""The coordinator's monitoring endpoint: the status page in a real browser, metrics and the health check."""

import re
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import pytest
from playwright.sync_api import Page, expect, sync_playwright

from tests.support.cluster import Cluster
from tests.support.command import DEFAULT_TIMEOUT_SECONDS, wait_until
from tests.support.monitor import fetch_metrics, fetch_page_data, fetch_url, get_monitor_url
from tests.support.workload import Workload

MARKUP = '<img src=x onerror="window.isInjected=true">'
LARGEST_SITE = 2**64 - 1
COUNT_LINES_OF_SITES = """({ firstChild: text }) => [...text.data.matchAll(/[0-9]{3}/g)].map(({ index }) => {
  const range = new Range();
  range.setStart(text, index);
  range.setEnd(text, index + 3);
  return range.getClientRects().length;
})"""

expect.set_options(timeout=DEFAULT_TIMEOUT_SECONDS * 1000)


@pytest.fixture
def page() -> Iterator[Page]:
    executable = shutil.which("chromium")
    if executable is None:
        pytest.skip("needs chromium on PATH")
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=executable).new_page()
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []


def list_followers(cluster: Cluster) -> list[str]:
    leader = cluster.get_leader()
    return [node for node in cluster.list_nodes("coordinator") if node != leader]


def test_follower_shows_progress_stragglers_and_history(
    start_cluster: Callable[..., Cluster], tmp_path: Path, page: Page
) -> None:
    workload = Workload(tmp_path / "updates", [1, 2, LARGEST_SITE], element_count=1_000_000)
    cluster = start_cluster(workload.model_path, workload.sites, slices=12, site_timeout="10m")
    page.goto(get_monitor_url(cluster, list_followers(cluster)[0]))
    expect(page.locator("#health")).to_have_text("Healthy")
    expect(page.locator("#round-title")).to_have_text("No round is running")
    expect(page.locator("#round-summary")).to_contain_text("shardfold model publish")
    aggregator_row = page.locator("#nodes tr", has_text="aggregator-0")
    expect(aggregator_row).to_contain_text("MB of 256 MB")

    round_number = cluster.open_round(deadline="1h")
    submits = workload.start_submits(cluster, round_number, [1, 2])
    slow_submit = workload.start_submit(cluster, LARGEST_SITE, round_number, max_rate=workload.get_rate(20))
    slow_submit.wait_for_bytes_sent(workload.update_bytes // 4)
    slow_submit.send_signal(signal.SIGSTOP)
    expect(page.locator("#round-summary")).to_contain_text("3 offered, 0 accepted")
    expect(page.locator("#slices div")).to_have_count(12)
    expect(page.locator("#passes progress").first).to_be_visible()
    expect(page.locator("#stragglers")).to_contain_text(str(LARGEST_SITE))
    expect(page.locator("#round-progress")).not_to_have_text("0%")

    slow_submit.kill()
    submits[LARGEST_SITE] = workload.start_submit(cluster, LARGEST_SITE, round_number)
    workload.check_commit(cluster, round_number, submits)
    expect(page.locator("#history tr").nth(1)).to_contain_text(f"{round_number}committed")
    expect(page.locator("#round-details")).to_be_hidden()

    cluster.kill_nodes("aggregator-0")
    expect(page.locator("#health")).to_have_text("Degraded")
    expect(aggregator_row).to_contain_text("down")
    cluster.kill_nodes(*cluster.list_nodes("coordinator"))
    expect(page.locator("#health")).to_contain_text("out of date")


def test_markup_in_names_stays_text(cluster: Cluster, page: Page) -> None:
    """Replaces every name and warning in a real reply, so that the test holds whatever names are accepted."""

    def inject_markup(route) -> None:
        reply = route.fetch().json()
        reply["node"] = MARKUP
        if status := reply["status"]:
            status.update(leader=MARKUP, warnings=[MARKUP])
            for node in status["nodes"]:
                node.update(name=MARKUP, failure_domain=MARKUP)
            for shard in status["live_round"]["slices"]:
                shard["owner"] = MARKUP
        route.fulfill(json=reply)

    cluster.open_round()
    page.route("**/status.json", inject_markup)
    page.goto(get_monitor_url(cluster, cluster.get_leader()))
    for selector in ["#overview", "#warnings", "#nodes"]:
        expect(page.locator(selector)).to_contain_text(MARKUP)
    assert MARKUP in page.locator("#slices div").first.get_attribute("title")
    assert page.locator("img").count() == 0
    assert page.evaluate("window.isInjected") is None
    page.unroute_all(behavior="wait")


def test_gated_coordinator_names_the_override(cluster: Cluster, page: Page) -> None:
    restarted, lost = list_followers(cluster)
    url = get_monitor_url(cluster, restarted)
    wait_until(lambda: fetch_url(f"{url}/healthz"), "healthy follower", lambda reply: reply[0] == 200)
    cluster.kill_nodes(restarted, lost)
    cluster.start_nodes(restarted)

    page.goto(url)
    expect(page.locator("#health")).to_have_text("No leader")
    expect(page.locator("#warnings")).to_contain_text("--trust-disk")
    status_code, reason = fetch_url(f"{url}/healthz")
    assert status_code == 503
    assert lost in reason

    cluster.start_nodes(lost)
    expect(page.locator("#health")).to_have_text("Healthy")


def test_metrics_follow_the_cluster_and_the_endpoint_is_read_only(
    cluster: Cluster, workload: Workload
) -> None:
    round_number = workload.run_round(cluster)
    metrics = wait_until(
        lambda: fetch_metrics(cluster, cluster.get_leader()),
        "committed round",
        lambda m: m.get("shardfold_cluster_committed_round") == round_number,
    )
    assert metrics["shardfold_coordinator_is_leader"] == 1
    assert metrics["shardfold_coordinator_log_commit_seconds_count"] > 0
    url = get_monitor_url(cluster, "coordinator-0")
    assert url.startswith("http://127.")
    assert [fetch_url(url + path, "POST")[0] for path in ["/", "/status.json"]] == [405, 405]


def test_page_names_the_missing_sites_of_live_and_past_rounds(start_cluster, tmp_path, page):
    workload = Workload(tmp_path / "updates", range(1, 9), element_count=1000)
    cluster = start_cluster(workload.model_path, workload.sites)
    cluster.run_command("schedule", "set", every="2h", cutoff="30m", deadline="50m").expect_success()
    page.goto(get_monitor_url(cluster, cluster.get_leader()))
    expect(page.locator("#round-title")).to_have_text("Round 1")
    submits = workload.start_submits(cluster, 1, range(1, 7))
    cluster.run_command("round", "decline", 1, site=7).expect_success()
    expect(page.locator("#round-progress")).to_have_text("85%")
    expect(page.locator("#findings")).to_contain_text("waiting for an offer from site 8")
    expect(page.locator("#stragglers")).to_have_text("None")
    expect(page.locator("#round-times")).to_contain_text(
        re.compile("Cutoffin 2. min.*Deadlinein 4. min.*every 2 h")
    )
    expect(page.locator("#disk")).to_contain_text("rounds until the disks are full")

    cluster.run_command("round", "cutoff", 1).expect_success()
    workload.check_commit(cluster, 1, submits)
    row = page.locator("#history tr").nth(1)
    expect(row).to_contain_text("6 of 81 absent: site 81 declined: site 7")
    row.locator("summary").click()
    expect(row.get_by_text("until the first offer")).to_be_visible()


def test_page_shows_the_quorum_and_its_cutoff(cluster, workload, page):
    round_number = cluster.open_round(cutoff="2h", quorum=2, grace="30m")
    page.goto(get_monitor_url(cluster, cluster.get_leader()))
    expect(page.locator("#round-times")).to_contain_text(
        "Quorum2 offers with a grace of 30 min 0 s; not reached"
    )
    workload.start_submits(cluster, round_number, [1, 2])
    expect(page.locator("#round-times")).to_contain_text(
        re.compile("Cutoffin (2.|30) min.*Quorum.*; reached")
    )


def test_nodes_are_in_numeric_order_and_a_selection_outlasts_updates(start_cluster, workload, page):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=11, coordinators=1)
    names = [f"aggregator-{index}" for index in range(11)]
    page.goto(get_monitor_url(cluster, "coordinator-0"))
    expect(page.locator("#nodes td:first-child")).to_have_text([*names, "coordinator-0"])
    page.locator("#nodes td:first-child").nth(2).select_text()
    cluster.kill_nodes(*names[:8])
    expect(page.locator("#warnings li")).to_have_text([re.compile(f"{', '.join(names[:8])} are down")])
    assert page.evaluate("getSelection().toString().trim()") == "aggregator-2"


def test_page_shows_what_it_does_not_know(cluster, page):
    round_number = cluster.open_round()
    leader, (serving, other) = cluster.get_leader(), list_followers(cluster)
    page.goto(get_monitor_url(cluster, serving))
    expect(page.locator("#health")).to_have_text("Healthy")
    cluster.signal_node(serving, signal.SIGSTOP)
    # This text appears only while the request is pending. Its timeout has another.
    expect(page.locator("#health")).to_have_text("No answer: the figures are out of date")

    cluster.kill_nodes(leader, other)
    cluster.signal_node(serving, signal.SIGCONT)
    expect(page.locator("#health")).to_have_text("No leader")
    expect(page.locator("#warnings")).to_contain_text("majority of the coordinators")
    expect(page.locator("#round-title")).to_have_text(f"Round {round_number}")
    expect(page.locator("#round-summary")).to_contain_text("progress unknown")
    expect(page.locator("#nodes tr", has_text="aggregator-0")).to_contain_text("unknown")


def test_page_explains_a_dead_site(start_cluster, tmp_path, page):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=1_000_000)
    cluster = start_cluster(workload.model_path, workload.sites, site_timeout="10m", spool_limit="0B")
    cluster.run_command("schedule", "set", every="1s", deadline="1h", min_sites=1).expect_success()
    page.goto(get_monitor_url(cluster, cluster.get_leader()))
    expect(page.locator("#round-times")).to_contain_text("after round 1 ends")
    submits = workload.start_submits(cluster, 1, max_rate=workload.get_rate(20))
    expect(page.locator("#round-progress")).to_have_text(re.compile(r"^[2-9]\d%"))
    for submit in submits.values():
        submit.kill()
    expect(page.locator("#round-times")).to_contain_text("Estimated endunknown")
    cluster.run_command("site", "revoke", 1).expect_success()
    expect(page.locator("#refolding")).to_have_text(re.compile(r"fell from \d\d%.*dropped site 1"))


def test_past_rounds_fit_a_phone_and_name_their_sites(start_cluster, tmp_path, page):
    workload, absent_sites = Workload(tmp_path / "updates", range(1, 6), 1000), range(101, 161, 2)
    np.save(workload.paths[3], np.full(1000, 1e20, np.float32))
    cluster = start_cluster(workload.model_path, [*workload.sites, *absent_sites])
    cluster.run_command("settings", "set", max_norm_ratio="none").expect_success()
    workload.start_submits(cluster, cluster.open_round(workload.sites), [1, 3, 4, 5])
    cluster.wait_for_offers(1, [1, 3, 4, 5])
    workload.start_submit(cluster, 2, 1)
    cluster.wait_for_commit(1)
    cluster.run_command("model", "rollback", 1).expect_success()
    cluster.run_command("round", "abort", cluster.open_round(absent_sites)).expect_success()

    page.set_viewport_size({"width": 360, "height": 740})
    page.goto(get_monitor_url(cluster, cluster.get_leader()))
    rows = page.locator("#history tr")
    expect(rows.nth(3)).to_contain_text(re.compile(r"\d\d:\d\d:\d\d.*last offer: site 2outlier sites: 3"))
    expect(rows.nth(2)).to_contain_text("rollback")
    line_counts = rows.nth(1).locator("li").first.evaluate(COUNT_LINES_OF_SITES)
    assert line_counts == [1] * len(absent_sites)
    assert page.locator("section").evaluate_all("all => all.every(one => one.scrollWidth <= one.clientWidth)")


@pytest.mark.parametrize("slow_sites", [[3], [1, 3, 4, 6]], ids=["one", "most"])
def test_estimated_end_follows_the_slow_sites(start_cluster, tmp_path, slow_sites):
    workload = Workload(tmp_path / "updates", range(1, 7), element_count=250_000)
    cluster = start_cluster(workload.model_path, workload.sites)
    round_number, leader = cluster.open_round(), cluster.get_leader()
    submits = workload.start_submits(cluster, round_number, set(workload.sites) - set(slow_sites))
    submits |= workload.start_submits(cluster, round_number, slow_sites, max_rate="35kB/s")
    submits[3].wait_for_bytes_sent(workload.update_bytes // 4)
    estimates = []
    while submits[3].get_bytes_sent() < 0.7 * workload.update_bytes:
        status = fetch_page_data(cluster, leader)["status"]
        estimates.append((status["now_ms"], status["live_round"]["remaining_ms"]))
        time.sleep(0.5)
    workload.check_commit(cluster, round_number, submits)
    ended_at_ms = cluster.show_round(round_number)["ended_at_ms"]
    ratios = [(remaining_ms or 0) / (ended_at_ms - now_ms) for now_ms, remaining_ms in estimates]
    assert ratios and all(0.4 < ratio < 2.5 for ratio in ratios), ratios


def test_restart_of_coordinators_blames_no_aggregator(start_cluster, workload, page):
    cluster = start_cluster(workload.model_path, workload.sites)
    round_number = cluster.open_round()
    workload.start_submits(cluster, round_number, [1, 2])
    cluster.wait_for_offers(round_number, [1, 2])
    restarted = [cluster.get_leader(), list_followers(cluster)[0]]
    cluster.kill_nodes(*restarted)
    cluster.start_nodes(*restarted)
    cluster.wait_until_healthy()
    assert cluster.get_status()["live_round"]["refold_causes"] == []

    page.goto(get_monitor_url(cluster, restarted[0]))
    cluster.kill_nodes("aggregator-1")
    cluster.start_nodes("aggregator-1")
    expect(page.locator("#refolding")).to_have_text(re.compile("(: |; )aggregator-1 restarted[.]$"))


def test_rounds_are_listed_without_most_aggregators_and_without_a_leader(cluster, workload, page):
    workload.run_round(cluster)
    round_number, leader, followers = cluster.open_round(), cluster.get_leader(), list_followers(cluster)
    cluster.kill_nodes(*cluster.list_nodes("aggregator")[1:])
    cluster.run_command("round", "abort", round_number, leader_timeout="6s").expect_error(5, "unconfirmed")
    assert "hands over" not in (cluster.directory / "nodes" / leader / "log").read_text()
    for node in [leader, *followers]:
        page.goto(get_monitor_url(cluster, node))
        expect(page.locator("#history td:nth-child(2)")).to_have_text(["aborted", "committed"])
        expect(page.locator("#history-note")).to_be_hidden()

    cluster.kill_nodes(leader, followers[0])
    page.reload()
    expect(page.locator("#history-note")).to_contain_text("later rounds may be missing")
    expect(page.locator("#history td:nth-child(2)")).to_have_text(["aborted", "committed"])


def test_any_site_can_be_looked_up(start_cluster, tmp_path, page):
    workload = Workload(tmp_path / "updates", [1, LARGEST_SITE], element_count=1000)
    absent_sites = range(5, 301, 5)
    cluster = start_cluster(workload.model_path, [*workload.sites, *absent_sites])
    submits = workload.start_submits(cluster, cluster.open_round())
    cluster.wait_for_offers(1, workload.sites)
    cluster.run_command("round", "decline", 1, site=295).expect_success()
    cluster.run_command("round", "cutoff", 1).expect_success()
    workload.check_commit(cluster, 1, submits)
    workload.start_submit(cluster, 1, cluster.open_round([1, 300]))

    page.goto(get_monitor_url(cluster, list_followers(cluster)[0]))
    exclusion = page.locator("#history li").first
    exclusion.get_by_text("more").click()
    assert re.findall("[0-9]+", exclusion.inner_text()) == ["59", *(str(s) for s in absent_sites if s != 295)]
    for query, expected in [
        (300, ["no offer yet", "absent"]),
        (295, ["not invited", "declined"]),
        (" 1 ", ["offered", "accepted"]),
        (LARGEST_SITE, ["not invited", "accepted"]),
        (LARGEST_SITE - 1, ["not invited", "not invited"]),
    ]:
        page.get_by_label("Look up a site").fill(str(query))
        expect(page.locator("#site-rounds td:last-child")).to_have_text(expected)
    page.get_by_label("Look up a site").fill(MARKUP)
    expect(page.locator("#site-error")).to_contain_text("whole number")
    expect(page.locator("#site-rounds")).to_be_hidden()


def test_suggested_commands_work(start_cluster, workload, page):
    cluster = start_cluster(workload.model_path, [1])
    cluster.run_command("site", "revoke", 1).expect_success()
    page.goto(get_monitor_url(cluster, cluster.get_leader()))
    summary, paths = page.locator("#round-summary"), {"FILE": workload.paths[1]}
    for expected, index in [
        (["site invite", "model publish"], 1),
        (["site invite"], 0),
        (["round open", "schedule set"], 0),
    ]:
        pattern = "".join(f"[^`]*`shardfold {name}[^`]*`" for name in expected)
        expect(summary).to_have_text(re.compile(f"^{pattern}[.]$"))
        command = re.findall("`shardfold ([^`]*)`", summary.inner_text())[index]
        cluster.run_command(*(paths.get(word, word) for word in command.split())).expect_success()
    expect(page.locator("#round-title")).to_have_text("Round 2")


def test_page_outlasts_an_optimizer_round_and_many_aborts(cluster, workload, page):
    base = cluster.run_command("model", "publish", workload.paths[1]).expect_success()["round"]
    for site, loss in [(2, 97), (3, 70)]:
        number = cluster.open_round([site], base=base, optimizer="nesterov", min_sites=1)
        arguments = ["submit", workload.paths[site], f"--metric=loss={loss}"]
        cluster.run_command(*arguments, site=site, round=number, base=base).expect_success()
        base = number
    for _ in range(20):
        number = cluster.open_round(base=base, optimizer="nesterov")
        cluster.run_command("round", "abort", number).expect_success()
    page.goto(get_monitor_url(cluster, cluster.get_leader()))
    expect(page.locator("#history tr").nth(1)).to_contain_text(f"{number}aborted")
    expect(page.locator("#history tr")).to_have_count(21)
    expect(page.locator("figure")).to_contain_text(f"70 in round {base}")
    expect(page.locator("figure")).to_contain_text(f"from 97 in round {base - 1}")
    [command] = re.findall("`shardfold ([^`]*)`", page.locator("#round-summary").inner_text())
    assert "nesterov" in str(cluster.run_command(*command.split()).expect_success())


def test_page_names_max_ingress_and_the_wait_for_the_opening(start_cluster, tmp_path, page):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=250_000)
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, max_ingress="100kB/s")
    cluster.run_command("round", "abort", cluster.open_round()).expect_success()
    workload.run_round(cluster)
    page.goto(get_monitor_url(cluster, cluster.get_leader()))
    expect(page.locator("#history")).to_contain_text("received at --max-ingress for most of the time")
    expect(page.locator("#history")).to_contain_text("training and waiting for the opening")


def test_page_fits_every_width(start_cluster, tmp_path, page):
    def lengthen_names(route) -> None:
        reply = route.fetch().json()
        for node in reply["status"]["nodes"]:
            node.update(
                name=f"{node['name']}.eu-central.example.org", failure_domain="frankfurt_building_2_rack_17"
            )
        for listed in reply["rounds"]:
            listed.update(round=listed["round"] + 10**12, is_pinned=True)
        route.fulfill(json=reply)

    workload = Workload(tmp_path / "updates", [1, LARGEST_SITE], element_count=1000)
    cluster = start_cluster(workload.model_path, [*workload.sites, *range(1001, 1200, 2)])
    cluster.run_command("model", "publish", workload.paths[1]).expect_success()
    cluster.run_round(workload.paths, workload.weights)
    cluster.run_command("round", "abort", cluster.open_round()).expect_success()
    cluster.open_round()
    page.route("**/status.json", lengthen_names)
    page.goto(get_monitor_url(cluster, cluster.get_leader()))
    expect(page.locator("#history tr")).to_have_count(4)
    page.locator("details").evaluate_all("all => all.forEach(one => one.open = true)")
    overflowing_widths = []
    for width in range(321, 1400, 20):
        page.set_viewport_size({"width": width, "height": 800})
        if page.locator("html, section").evaluate_all(
            "all => all.some(one => one.scrollWidth > one.clientWidth)"
        ):
            overflowing_widths.append(width)
    page.unroute_all(behavior="wait")
    assert overflowing_widths == []


def test_late_offer_keeps_the_first_refusal_on_every_page(cluster, workload):
    cluster.run_command("site", "set", 4, max_weight=1).expect_success()
    round_number = cluster.open_round()
    workload.start_submit(cluster, 4, round_number, weight=2).wait_for_exit().expect_error(3)
    submits = workload.start_submits(cluster, round_number, [1, 2])
    cluster.wait_for_offers(round_number, submits)
    cluster.run_command("round", "cutoff", round_number).expect_success()
    workload.check_commit(cluster, round_number, submits)
    fetch_page_data(cluster, "coordinator-0")

    for site in [4, 3]:
        result = workload.start_submit(cluster, site, round_number, weight=1).wait_for_exit()
        result.expect_error(3, "after the cutoff")
    expected = {"late": "3", "weight_limit": "4"}
    assert {it["reason"]: str(it["site"]) for it in cluster.show_round(round_number)["refused"]} == expected
    for node in cluster.list_nodes("coordinator"):
        wait_until(
            lambda node=node: fetch_page_data(cluster, node)["rounds"][0]["excluded"],
            f"the refusals on {node}",
            lambda excluded: {it["reason"]: it["sites"] for it in excluded} == expected,
        )
