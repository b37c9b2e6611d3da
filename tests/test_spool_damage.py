"""Damage to the spool costs a bounded number of resends."""

import os

from tests.support.command import wait_until
from tests.support.workload import Workload

EXTENT_BYTES = 1 << 20


def test_damaged_extent_does_not_restart_the_pass_for_each_of_its_sites(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", range(1, 33), element_count=200_003)
    options = {"aggregators": 2, "coordinators": 1, "slices": 1, "spool_policy": "all", "site_timeout": "60s"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    round_number = cluster.open_round(pass_size=32)
    # Site 1 offers last, so the blocks of the others wait in the spool.
    submits = workload.start_submits(cluster, round_number, range(2, 33), max_rate="500kB/s")
    for submit in submits.values():
        submit.wait_for_bytes_sent(0.9 * workload.update_bytes)
    path = wait_until(
        lambda: max(cluster.directory.glob("nodes/*/data/work/spool-log-*"), key=os.path.getsize),
        "spooled blocks",
        lambda path: path.stat().st_size > 6 * EXTENT_BYTES,
        timeout_seconds=60,
    )
    with path.open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), bytes(4 * EXTENT_BYTES), EXTENT_BYTES)
        os.fsync(file.fileno())
    submits[1] = workload.start_submit(cluster, 1, round_number, max_rate="500kB/s")
    workload.check_commit(cluster, round_number, submits)
    sent_bytes = [submit.get_bytes_sent() for submit in submits.values()]
    assert 1.5 * workload.update_bytes < max(sent_bytes) < 5 * workload.update_bytes, sent_bytes
