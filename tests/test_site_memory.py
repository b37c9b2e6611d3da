"""The memory of a round's sites counts toward the aggregators' limits."""

import pytest

from tests.support.command import EXIT_REFUSED


@pytest.mark.parametrize(("site_count", "slice_count"), [(1800, 160), (6500, 2)])
def test_round_whose_sites_do_not_fit_is_refused(start_cluster, workload, site_count, slice_count):
    options = {"aggregators": 2, "coordinators": 1, "memory_limit": "64MB", "slices": slice_count}
    cluster = start_cluster(workload.model_path, f"1-{site_count}", **options)
    cluster.run_command("round", "open").expect_error(EXIT_REFUSED, "invite fewer sites")
    workload.run_round(cluster)
