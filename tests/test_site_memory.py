"""The memory of a round's sites counts toward the aggregators' limits."""

import pytest

from tests.support.command import EXIT_REFUSED
from tests.support.memory import MemoryMonitor


@pytest.mark.parametrize(("site_count", "slice_count"), [(1800, 160), (6500, 2)])
def test_round_whose_sites_do_not_fit_is_refused(start_cluster, workload, site_count, slice_count):
    options = {"aggregators": 2, "coordinators": 1, "memory_limit": "64MB", "slices": slice_count}
    cluster = start_cluster(workload.model_path, f"1-{site_count}", **options)
    cluster.run_command("round", "open").expect_error(EXIT_REFUSED, "invite fewer sites")
    workload.run_round(cluster)


@pytest.mark.parametrize(
    ("site_count", "slice_count"), [(1800, 135), pytest.param(6200, 2, marks=pytest.mark.large)]
)
def test_largest_admitted_round_stays_under_the_cap(start_cluster, workload, site_count, slice_count):
    """Some sites never offer, so the others stay unaccepted until the cutoff."""
    options = {"aggregators": 2, "coordinators": 1, "memory_limit": "64MB", "slices": slice_count}
    cluster = start_cluster(workload.model_path, f"1-{site_count}", **options)
    sites = {"site_profiles": cluster.directory / "sites", "sites": site_count, "absent_fraction": 0.01}
    with MemoryMonitor(cluster) as monitor:
        bench = cluster.run_command("bench", values="weights", cutoff="30s", timeout_seconds=600, **sites)
    print(f"peak_bytes={monitor.peak_bytes}")
    assert bench.expect_success()["verified"]
    assert max(monitor.peak_bytes.values()) <= 64_000_000
