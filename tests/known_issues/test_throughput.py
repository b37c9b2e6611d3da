"""Rounds that take several times their lower bound."""

import pytest

from tests.support.command import run_shardfold
from tests.support.known_bugs import check_promise, known_bug
from tests.support.network import can_isolate_network
from tests.test_bench import start_bench


@known_bug("N849", "the spool makes a round three times slower on a disk with few IOPS")
def test_spool_does_not_slow_a_round_on_a_disk_with_few_iops():
    """`plan` runs the production scheduler in virtual time. Real processes took 5.6 times the bound."""
    options = (
        "--sites 200 --update-size 10MB --values weights --uplink 1MB/s --uplink-spread 4 --ready-spread 8s "
        "--aggregators 2 --max-ingress 40MB/s --no-compression --disk-rate 40MB/s --disk-iops 150 "
        "--round-only"
    )
    with_spool, without_spool = (
        run_shardfold("plan", *options.split(), *extra).last_line["round_seconds"]
        for extra in ([], ["--spool-limit", "0"])
    )
    with check_promise():
        assert with_spool <= 1.2 * without_spool


@pytest.mark.large
@pytest.mark.skipif(not can_isolate_network(), reason="needs network namespaces")
@known_bug(
    "D18", "the resend of distant sites after a dropout runs at a fraction of their rates", is_race=True
)
def test_resend_of_distant_sites_runs_near_the_rate_of_their_first_upload(tmp_path):
    """An upload, the site timeout and a whole resend take 2.6 times the bound."""
    max_seconds = 3.5 * 27 * 200e6 / (2 * 125e6)
    options = (
        "--sites 28 --update-size 200MB --values weights --uplink 100Mbit/s --uplink-spread 4 "
        "--round-trip 20ms --round-trip-spread 12 --aggregators 2 --max-ingress 1Gbit/s --disk-limit 1200MB "
        "--site-timeout 6s --no-compression --dropout-fraction 0.01 --dropout-at 0.8"
    )
    bench = start_bench(tmp_path, *options.split())
    report = bench.wait_for_exit(800).expect_success()
    with check_promise():
        assert report["round_seconds"] <= max_seconds
