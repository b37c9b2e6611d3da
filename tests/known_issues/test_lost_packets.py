"""A path to one aggregator that loses large packets."""

from tests.support.command import wait_until
from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import list_failures
from tests.support.storm import read_coordinator_logs
from tests.support.workload import Workload
from tests.test_lost_packets import count_received_bytes


@known_bug("N116", "a last site with `max_rate` is dropped for one aggregator's packet loss", is_race=True)
def test_rate_limited_last_site_survives_one_aggregator_that_loses_large_packets(start_cluster, tmp_path):
    """Site 2 uploads 104 MB at 1 MB/s, so it meets the loss again after aggregator-0's first exclusion."""
    workload = Workload(tmp_path / "updates", [1, 2], element_count=26_000_003)
    options = {"aggregators": 4, "coordinators": 1, "slices": 8, "site_timeout": "10s"}
    cluster = start_cluster(workload.model_path, workload.sites, isolated=True, **options)
    cluster.network.set_mtu(9000)
    round_number = cluster.open_round(pass_size=1)
    workload.start_submit(cluster, 1, round_number)
    wait_until(lambda: count_received_bytes(cluster) >= workload.update_bytes, "upload of site 1")
    submit = workload.start_submit(cluster, 2, round_number, max_rate="1MB/s")
    submit.wait_for_bytes_sent(4_000_000)
    cluster.network.drop_large_link_packets("site-2", cluster.get_listen_ports("aggregator-0"), 4000)

    def has_exclusion_ended():
        return any("no longer excluded" in line for line in read_coordinator_logs(cluster))

    wait_until(lambda: has_exclusion_ended() or not submit.is_running(), "end of the exclusion", bool, 180)
    # The failover assigns slices to aggregator-0 again.
    cluster.kill_nodes("aggregator-1")
    failures = list_failures([submit], 120)
    with check_promise():
        assert failures == []
