"""Faults on disks that just admit a round."""

import time

from tests.support.command import EXIT_ABORTED
from tests.support.known_bugs import check_promise, known_bug
from tests.support.workload import Workload


@known_bug("N189", "the copies that a failover made fill the disks", is_race=True)
def test_optimizer_round_outlasts_a_short_outage(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2, 3, 4], element_count=500_003)
    options = {
        "coordinators": 1,
        "slices": 12,
        "site_timeout": "5s",
        "keep_rounds": 1,
        "disk_limit": "4700kB",
    }
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    base = cluster.run_command("model", "publish", workload.model_path).expect_success()["round"]
    round_number = cluster.open_round(base=base, optimizer="nesterov", cutoff="10s", deadline="60s")
    submits = workload.start_submits(cluster, round_number, [1, 2, 3], base=base, max_rate="2MB/s")
    submits[4] = workload.start_submit(cluster, 4, round_number, base=base, max_rate="400kB/s")
    submits[4].wait_for_bytes_sent(workload.update_bytes / 2)
    cluster.kill_nodes("aggregator-1")
    time.sleep(6)
    cluster.start_nodes("aggregator-1")
    exit_codes = {submit.wait_for_exit(200).exit_code for submit in submits.values()}
    assert exit_codes <= {0, EXIT_ABORTED}
    with check_promise():
        assert exit_codes == {0}
