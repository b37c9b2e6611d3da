"""Errors of an aggregator's file system."""

import errno

import pytest

from tests.support.disk_errors import DiskErrors
from tests.support.known_bugs import check_promise, known_bug


@known_bug("N80", "an unreadable top-level directory stops the aggregator's start")
@pytest.mark.parametrize("name", ["metadata", "work", "sums"])
def test_aggregator_starts_with_an_unreadable_directory(start_cluster, workload, name):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, coordinators=1, slices=2)
    workload.run_round(cluster)
    disk_errors = DiskErrors(cluster, "aggregator-0")
    cluster.kill_nodes("aggregator-0")
    disk_errors.fail_path(cluster.get_data_directory("aggregator-0") / name, errno.EBADMSG)
    (start,) = cluster.spawn_nodes(["aggregator-0"])
    result = start.wait_for_exit()
    workload.check_output(cluster.fetch_round(1))
    with check_promise():
        assert result.exit_code == 0, result.last_line
