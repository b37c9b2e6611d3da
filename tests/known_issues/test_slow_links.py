"""Links that are slow."""

from tests.support.command import EXIT_REFUSED
from tests.support.known_bugs import check_promise, known_bug
from tests.support.workload import Workload
from tests.test_link_queues import list_aggregator_ports, submit_last_site_after_slowdown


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


@known_bug(
    "N114", "without overtime, a lone site behind slowed aggregator links is called slow", is_race=True
)
def test_lone_site_is_not_blamed_for_slowed_aggregator_links_without_overtime(start_cluster, tmp_path):
    """Sites 1 and 2 are accepted, so no pong shows the queue."""
    workload = Workload(tmp_path / "updates", [1, 2, 3], element_count=6_000_037)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, site_timeout="10s")
    for port in list_aggregator_ports(cluster):
        cluster.network.limit_ingress([port], None)
    result = submit_last_site_after_slowdown(
        cluster, workload, lambda port: cluster.network.limit_ingress([port], 1.5), max_overtime=None
    )
    error = result.expect_error(EXIT_REFUSED)
    with check_promise():
        assert error["error"] == "dropped_overtime", error
