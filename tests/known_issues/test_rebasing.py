"""The cost of a rebase for a site whose storage limits its rate."""

import signal

import pytest

from tests.support.known_bugs import check_promise, known_bug
from tests.test_rebasing import (  # noqa: F401
    LOST_SITE,
    PASS_SIZE,
    SITE_COUNT,
    build_workload,
    limit_threads,
    start_slow_reader,
)

READ_SECONDS = 35
BLOCKS_PER_AGGREGATOR = 123


@known_bug(
    "N864", "only the masked lanes extend the allowance of a site that reads whole blocks", is_race=True
)
def test_site_that_reads_its_update_in_time_survives_a_rebase(start_cluster, tmp_path):
    """The last site uploads in `READ_SECONDS` of its 42 s, and needs as long for the masks."""
    workload = build_workload(tmp_path / "updates", heavy_site_count=PASS_SIZE)
    options = {"aggregators": 2, "coordinators": 1, "spool_limit": "0B", "site_timeout": "5m"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    round_number = cluster.open_round(pass_size=PASS_SIZE, cutoff="30s", deadline="42s")
    try:
        offering = workload.start_submits(cluster, round_number, max_rate="10B/s")
        cluster.wait_for_offers(round_number, offering)
        offering.pop(LOST_SITE).send_signal(signal.SIGSTOP)
        for submit in offering.values():
            submit.kill()
        workload.start_submits(cluster, round_number, offering.keys() - {SITE_COUNT})
        rate_options = {"max_rate": f"{workload.update_bytes // READ_SECONDS}B/s", "no_compression": True}
        read_ms = 1000 * READ_SECONDS // BLOCKS_PER_AGGREGATOR
        slow = start_slow_reader(cluster, workload, round_number, read_ms, **rate_options)
        slow.wait_for_bytes_sent(workload.update_bytes * 9 // 10)
    except (AssertionError, TimeoutError) as error:
        pytest.skip(f"the machine is too loaded for the round's times: {error}")
    cluster.run_command("site", "revoke", LOST_SITE).expect_success()
    cluster.run_command("settings", "set", site_timeout="10s").expect_success()
    with check_promise():
        slow.wait_for_exit(300).expect_success()
