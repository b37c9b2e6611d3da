"""`shardfold plan` through the command line."""

import signal

import psutil
import pytest

from tests.support.command import BINARY, Process, run_shardfold, wait_until

HARDWARE = "--sites 128 --update-size 8MB --aggregators 4 --max-ingress 10MB/s --no-compression"


def run_plan(options):
    result = run_shardfold("plan", *options.split())
    return result.exit_code, result.last_line


def test_names_the_ingress_when_sites_fill_it():
    exit_code, plan = run_plan(f"{HARDWARE} --uplink 2MB/s")
    assert exit_code == 0
    assert plan["lower_bound_seconds"] == 25.6
    assert 25.6 <= plan["download_seconds"] < 25.6 * 1.1
    assert 25.6 < plan["round_seconds"] < 25.6 * 1.15
    assert (plan["bottleneck"], plan["closes_in_time"], plan["remedies"]) == ("aggregator ingress", True, [])


def test_narrow_dtypes_shorten_the_transfers_and_their_bounds():
    options = f"{HARDWARE} --uplink 2MB/s --update-dtype mxfp8 --result-dtype bf16"
    exit_code, plan = run_plan(options)
    assert (exit_code, plan["lower_bound_seconds"]) == (0, pytest.approx(25.6 * 33 / 128))
    assert 12.8 <= plan["download_seconds"] < 12.8 * 1.1
    assert 1 < plan["lower_bound_ratio"] < 1.3
    assert run_plan(f"{options} --dtype bf16")[0] == 2


def test_names_a_remedy_when_the_round_does_not_close():
    exit_code, plan = run_plan(f"{HARDWARE} --uplink 100KB/s --period 2m")
    assert exit_code == 0
    assert (plan["bottleneck"], plan["closes_in_time"]) == ("site uplinks", False)
    assert plan["remedies"][0]["change"] == "twice the site uplinks, from 200 KB/s"
    assert plan["remedies"][0]["period_seconds"] < 120


def test_suggests_narrow_updates_and_staleness():
    options = f"{HARDWARE} --uplink 500KB/s --training-time 10s --period 30s"
    periods = {remedy["change"]: remedy["period_seconds"] for remedy in run_plan(options)[1]["remedies"]}
    for flags in ("--update-dtype bf16 --result-dtype bf16", "--max-staleness 1"):
        (seconds,) = [seconds for change, seconds in periods.items() if flags in change]
        assert seconds == run_plan(f"{options} {flags} --values deltas")[1]["period_seconds"]


def test_finds_the_fewest_aggregators_for_a_period():
    options = "--sites 128 --update-size 8MB --max-ingress 10MB/s --no-compression --uplink 2MB/s"
    fewest = run_plan(f"{options} --aggregators 4 --period 20s --find-aggregators")[1]["fewest_aggregators"]
    counts = (fewest["aggregator_count"], fewest["aggregator_count"] - 1)
    periods = [run_plan(f"{options} --aggregators {count}")[1]["period_seconds"] for count in counts]
    assert fewest["period_seconds"] == periods[0] <= 20 < periods[1]
    # One site's download and upload take 8 s.
    exit_code, plan = run_plan(f"{options} --aggregators 32 --period 7s --find-aggregators")
    assert (exit_code, plan["fewest_aggregators"]) == (0, None)


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (f"{HARDWARE} --uplink 2MB/s --ready-spread 20s", "late offers"),
        (f"{HARDWARE} --uplink 2MB/s --thread-count 1 --thread-rate 5MB/s", "aggregator CPU"),
        (f"{HARDWARE} --uplink 2MB/s --lose-aggregator", "the lost aggregator's slices"),
        (
            f"{HARDWARE} --uplink 2MB/s --dropout-fraction 0.1 --site-timeout 5s",
            "dropouts",
        ),
        (
            "--sites 32 --update-size 200MB --aggregators 2 --max-ingress 200MB/s --uplink 50MB/s "
            "--round-trip 300ms",
            "aggregator memory",
        ),
    ],
)
def test_names_what_keeps_the_round_from_its_lower_bound(options, expected):
    exit_code, plan = run_plan(f"{options} --spool-limit 0")
    assert (exit_code, plan["bottleneck"]) == (0, expected)


def test_states_how_much_training_fits_the_period():
    exit_code, plan = run_plan(f"{HARDWARE} --uplink 2MB/s --period 2m --training-time 10s")
    assert (exit_code, plan["closes_in_time"]) == (0, True)
    assert plan["period_lower_bound_seconds"] == pytest.approx(10 + 4 + 25.6)
    assert plan["period_lower_bound_seconds"] < plan["period_seconds"] < 10 + 1.25 * (4 + 25.6)
    assert plan["max_training_seconds"] == pytest.approx(120 - plan["period_seconds"] + 10)


def test_compression_shortens_both_directions():
    options = f"{HARDWARE} --uplink 2MB/s --values weights"
    raw, compressed = run_plan(options)[1], run_plan(options.replace("--no-compression", ""))[1]
    for key, fraction in (("download_seconds", 0.666), ("round_seconds", 0.71)):
        assert compressed[key] == pytest.approx(fraction * raw[key], rel=0.02)


def test_explicit_options_override_a_reference_workload():
    exit_code, plan = run_plan("--sites 100 --workload many-slow --faults --update-size 20MB --round-only")
    assert (exit_code, plan["accepted_count"], plan["dropped_healthy_count"]) == (0, 99, 0)
    assert 60 < plan["lower_bound_seconds"] <= 60 + 16


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_ends_the_simulation(signal_number):
    plan = Process([BINARY, "plan", "--json", "--workload", "production-slow", "--sites", "8000"])
    wait_until(lambda: psutil.Process(plan.child.pid).cpu_times().user > 0.2, "the start of the simulation")
    plan.send_signal(signal_number)
    result = plan.wait_for_exit()
    assert result.exit_code == -signal_number
    assert [line for line in result.lines if line.get("event") != "progress"] == []


def test_gives_faster_aggregators_more_slices():
    exit_code, plan = run_plan(f"{HARDWARE} --uplink 2MB/s --slow-aggregator 0.2")
    assert exit_code == 0
    # With equal shares the slow aggregator would need 128 s.
    assert plan["lower_bound_seconds"] == 32
    assert 32 < plan["round_seconds"] < 32 * 1.15


def test_prints_progress_before_the_result():
    first_line = run_shardfold("plan", *f"{HARDWARE} --uplink 2MB/s".split()).lines[0]
    assert (first_line["event"], first_line["phase"]) == ("progress", "simulating")


def test_timeline_follows_the_round():
    *samples, plan = run_shardfold(
        "plan", *f"{HARDWARE} --uplink 2MB/s --round-only --timeline 5s".split()
    ).lines
    assert [sample["seconds"] for sample in samples[:5]] == [5, 10, 15, 20, 25]
    assert samples[1]["ingress_utilization"] > 0.9
    assert samples[1]["folded_fraction"] == pytest.approx(10 / plan["round_seconds"], abs=0.1)
    assert samples[-1]["accepted_fraction"] == 1


@pytest.mark.parametrize(("cache_count", "expected_copy_count"), [(0, 128), (2, 2.64)])
def test_states_the_egress_for_each_day(cache_count, expected_copy_count):
    _, plan = run_plan(f"{HARDWARE} --uplink 2MB/s --period 1h --caches {cache_count}")
    assert plan["egress_bytes_per_day"] == pytest.approx(24 * expected_copy_count * 8e6)


def test_staleness_overlaps_training_with_the_transfers():
    options = f"{HARDWARE} --uplink 2MB/s --training-time 1m --max-staleness"
    serial, one_stale, two_stale = (run_plan(f"{options} {staleness}")[1] for staleness in range(3))
    assert two_stale["period_seconds"] == 60
    assert one_stale["period_seconds"] == 60 + one_stale["download_seconds"] < serial["period_seconds"]


def test_shortened_round_agrees_with_the_full_length():
    options = (
        "--sites 64 --update-size 2GB --aggregators 2 --max-ingress 100MB/s --uplink 20MB/s --round-only"
    )
    options += " --dropout-fraction 0.02 --ready-spread 1m --values weights"
    shortened, full = (run_plan(options + flag)[1]["round_seconds"] for flag in ("", " --full-length"))
    assert shortened != full
    assert shortened == pytest.approx(full, rel=0.1)


def test_refuses_a_missing_uplink():
    exit_code, error = run_plan(HARDWARE)
    assert (exit_code, error["error"]) == (2, "invalid_argument")
    assert "--uplink" in error["message"]


def test_remedy_equals_the_prediction_for_the_upgraded_deployment():
    """The causes of a round with so many sites come from a sample of them."""
    options = (
        "--update-size 1MB --aggregators 2 --max-ingress 100MB/s --sites 1200 --dropout-fraction 0.01 "
        "--site-timeout 2s --spool-limit 0B --no-compression"
    )
    remedies = run_plan(f"{options} --uplink 50KB/s --period 1s")[1]["remedies"]
    (remedy,) = [remedy for remedy in remedies if remedy["change"].startswith("twice the site uplinks")]
    upgraded = run_plan(f"{options} --uplink 100KB/s")[1]
    assert remedy["period_seconds"] == pytest.approx(upgraded["period_seconds"], rel=0.005)
