"""A queue of many seconds on a site's uplink."""

from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import poll_until
from tests.support.workload import Workload
from tests.test_link_queues import fill_uplink_queue


@known_bug("K11", "a site behind a queue of 11 s can need over 120 s to offer", is_race=True)
def test_site_offers_through_an_uplink_with_a_queue_of_11_seconds(start_cluster, tmp_path, request):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=1000)
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, aggregators=2)
    fill_uplink_queue(cluster, request, 11)
    round_number = cluster.open_round(cutoff="120s")
    submit = workload.start_submit(cluster, 1, round_number)
    shown = poll_until(
        lambda: cluster.show_round(round_number),
        lambda shown: shown["offered"] or not submit.is_running(),
        125,
    )
    with check_promise():
        assert shown["offered"] == [1], submit.get_lines()[-1:]
