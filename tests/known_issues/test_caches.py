"""The choice between a cache and the aggregators."""

import contextlib
import time

from tests.support.cache import Cache
from tests.support.command import wait_until
from tests.support.distant_sites import run_in_network
from tests.support.known_bugs import check_promise, known_bug
from tests.support.polling import poll_until
from tests.support.workload import Workload


@known_bug("M40", "a download stays on a slow cache after one delayed sample", is_race=True)
def test_download_leaves_a_slow_cache_after_a_delayed_sample(start_cluster, tmp_path):
    """A lost SYN delays the sample of the aggregators by about 1 s. The cache needs 2 minutes."""
    model_path = Workload(tmp_path, [1], element_count=15_000_000).model_path
    cluster = start_cluster(model_path, [1], isolated=True, aggregators=2, coordinators=1)
    cluster.run_command("model", "publish", model_path).expect_success()
    with contextlib.closing(Cache(cluster)) as cache:
        cache.start_process("limit_rate 100k;")
        cluster.run_command("cache", "add", cache.url).expect_success()
        for node in cluster.list_nodes("aggregator"):
            cluster.network.cut_link("site-1", cluster.get_listen_ports(node))
        fetch = cluster.start_command("fetch", cluster.get_output_path(), site=1)
        wait_until(lambda: run_in_network(cluster, "ss", "-Htn", "state", "syn-sent"), "first sample")
        time.sleep(0.3)
        cluster.network.heal_partitions()
        has_ended = poll_until(lambda: not fetch.is_running(), bool, 45)
        with check_promise():
            assert has_ended, fetch.get_lines()[-1]
    fetch.wait_for_exit().expect_success()
