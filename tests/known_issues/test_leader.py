"""A leader that a site cannot reach."""

import time

import pytest

from tests.support.known_bugs import check_promise, known_bug


@known_bug(
    "H11", "a site that cannot reach the leader in the last 0.5 s before the cutoff is late", is_race=True
)
def test_site_that_starts_just_before_the_cutoff_is_relayed_in_time(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1, 2, 3], isolated=True, aggregators=2)
    cluster.wait_until_healthy()
    cluster.network.cut_link("site-3", cluster.get_listen_ports(cluster.get_leader()))
    round_number = cluster.open_round(cutoff="8s")
    workload.start_submits(cluster, round_number, [1, 2])
    cutoff_at = cluster.show_round(round_number)["cutoff_at_ms"] / 1000
    time.sleep(max(0, cutoff_at - 0.45 - time.time()))
    submit = workload.start_submit(cluster, 3, round_number)
    if time.time() > cutoff_at - 0.2:
        pytest.skip("the submit started less than 0.2 s before the cutoff")
    result = submit.wait_for_exit()
    with check_promise():
        assert result.last_line.get("error") != "late"
    result.expect_success()
