"""A path to one aggregator that loses large packets."""

from tests.support.known_bugs import check_promise, known_bug
from tests.support.workload import Workload
from tests.test_lost_packets import lose_large_packets_beside_a_slow_site


@known_bug("N151", "a site that never fills a segment hides an aggregator's packet loss", is_race=True)
def test_site_that_fills_no_segment_does_not_hide_a_loss_of_large_packets(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=500_003)
    _, _, submits = lose_large_packets_beside_a_slow_site(start_cluster, workload, "50kB/s")
    result = submits[2].wait_for_exit()
    with check_promise():
        assert not result.last_line.get("error", "").startswith("dropped"), result.last_line
    result.expect_success()
