"""A round's sites, its model and the program's code count toward the aggregators' memory limits."""

import numpy as np
import pytest
from safetensors.numpy import save_file

from tests.support.command import EXIT_REFUSED
from tests.support.memory import MemoryMonitor, read_code_budget
from tests.support.resources import get_resident_bytes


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


def write_alternating_tensors(path, tensor_count):
    dtypes = [np.float16, np.float32]
    save_file({f"{index:06}": np.ones(4, dtypes[index % 2]) for index in range(tensor_count)}, path)
    return path


def test_dtype_changes_between_tensors_count_toward_the_cap(start_cluster, tmp_path):
    path = write_alternating_tensors(tmp_path / "largest.safetensors", 58_000)
    options = {"aggregators": 2, "coordinators": 1, "memory_limit": "64MB", "slices": 8}
    cluster = start_cluster(path, [1], **options)
    with MemoryMonitor(cluster) as monitor:
        base = cluster.run_command("model", "publish", path).expect_success()["round"]
        round_number = cluster.open_round(base=base, optimizer="adam", min_sites=1)
        cluster.start_submit(
            1, path, round_number, base=base, updates="weights"
        ).wait_for_exit().expect_success()
        cluster.wait_for_commit(round_number)
    assert max(monitor.peak_bytes.values()) <= 64_000_000
    path = write_alternating_tensors(tmp_path / "refused.safetensors", 60_000)
    result = cluster.run_command("model", "publish", path, new_layout=True, slices=8)
    result.expect_error(EXIT_REFUSED, "60000 runs of one dtype")
    with pytest.raises(AssertionError, match="give adjacent tensors the same dtype"):
        start_cluster(path, [1], **options)


def test_mapped_code_fits_its_part_of_the_budget(cluster, workload):
    workload.run_round(cluster)
    assert get_resident_bytes(cluster.get_pid("aggregator-0"), "RssFile") <= read_code_budget(
        cluster, "aggregator-0"
    )
