"""`shardfold plan` through the command line."""

import pytest

from tests.support.command import run_shardfold

HARDWARE = "--sites 128 --update-size 8MB --aggregators 4 --max-ingress 10MB/s"


def run_plan(options):
    result = run_shardfold("plan", *options.split())
    return result.exit_code, result.last_line


def test_names_the_ingress_when_sites_fill_it():
    exit_code, plan = run_plan(f"{HARDWARE} --uplink 2MB/s")
    assert exit_code == 0
    assert plan["lower_bound_seconds"] == plan["download_seconds"] == 25.6
    assert 25.6 < plan["round_seconds"] < 25.6 * 1.15
    assert (plan["bottleneck"], plan["closes_in_time"], plan["remedies"]) == ("aggregator ingress", True, [])


def test_names_a_remedy_when_the_round_does_not_close():
    exit_code, plan = run_plan(f"{HARDWARE} --uplink 100KB/s --round-time 1m")
    assert exit_code == 0
    assert (plan["bottleneck"], plan["closes_in_time"]) == ("site uplinks", False)
    assert plan["remedies"][0]["change"] == "twice the site uplinks"
    assert plan["remedies"][0]["round_seconds"] < 60


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (f"{HARDWARE} --uplink 2MB/s --ready-spread 20s", "late offers"),
        (f"{HARDWARE} --uplink 2MB/s --lose-aggregator", "the lost aggregator's slices"),
        (
            f"{HARDWARE} --uplink 2MB/s --dropout-fraction 0.1 --site-timeout 5s",
            "resends after dropouts or late offers",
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


def test_gives_faster_aggregators_more_slices():
    exit_code, plan = run_plan(f"{HARDWARE} --uplink 2MB/s --slow-aggregator 0.2")
    assert exit_code == 0
    # With equal shares the slow aggregator would need 128 s.
    assert plan["lower_bound_seconds"] == 32
    assert 32 < plan["round_seconds"] < 32 * 1.15


def test_refuses_a_missing_uplink():
    exit_code, error = run_plan(HARDWARE)
    assert (exit_code, error["error"]) == (2, "invalid_argument")
    assert "--uplink" in error["message"]
