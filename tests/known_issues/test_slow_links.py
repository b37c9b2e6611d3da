"""Links that are slow."""

from tests.support.known_bugs import check_promise, known_bug
from tests.support.workload import Workload
from tests.test_link_queues import submit_last_site_after_slowdown


@known_bug("K9", "the last site is dropped as slow when a policer slows the aggregators' links", is_race=True)
def test_last_site_has_the_overtime_when_the_aggregator_links_slow_down_without_a_queue(
    start_cluster, tmp_path
):
    workload = Workload(tmp_path / "updates", [1, 2, 3, 4], element_count=6_000_037)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    cluster.network.set_mtu(1500)
    result = submit_last_site_after_slowdown(
        cluster, workload, lambda port: cluster.network.police_ingress(port, 1.5)
    )
    with check_promise():
        assert not result.last_line.get("error", "").startswith("dropped"), result.last_line
    result.expect_success()
