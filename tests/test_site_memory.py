"""A round's sites, its model and the program's code count toward the aggregators' memory limits."""

import re

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from tests.support.command import EXIT_REFUSED, wait_until
from tests.support.memory import MemoryMonitor, read_code_budget
from tests.support.resources import get_resident_bytes
from tests.support.workload import Workload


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


@pytest.mark.large
def test_most_admitted_sites_stay_under_the_cap_beside_downloads(start_cluster, tmp_path):
    model_path = Workload(tmp_path / "updates", [1], element_count=250_000).model_path
    options = {"aggregators": 2, "coordinators": 1, "memory_limit": "64MB", "slices": 4}
    cluster = start_cluster(model_path, "1-6000", spool_limit="300MB", **options)
    sites = {"site_profiles": cluster.directory / "sites", "sites": 6000, "absent_fraction": 0.005}
    period = {"max_staleness": 2, "training_time": "0s", "cutoff": "60s", "uplink": "500kB/s"}
    report = cluster.run_command("bench", values="weights", timeout_seconds=600, **sites, **period).last_line
    assert report["verified"]
    assert report["aggregator_peak_memory_bytes"] <= 64_000_000


def write_alternating_tensors(path, run_count, last_element_count=4):
    dtypes, counts = [np.float16, np.float32], [4] * (run_count - 1) + [last_element_count]
    save_file({f"{index:06}": np.ones(count, dtypes[index % 2]) for index, count in enumerate(counts)}, path)
    return path


def test_model_with_too_many_dtype_runs_is_refused(start_cluster, workload, tmp_path):
    options = {"aggregators": 2, "coordinators": 1, "memory_limit": "64MB", "slices": 8}
    cluster = start_cluster(workload.model_path, [1], **options)
    path = write_alternating_tensors(tmp_path / "refused.safetensors", 15_001)
    result = cluster.run_command("model", "publish", path, new_layout=True, slices=8)
    result.expect_error(EXIT_REFUSED, "15001 runs of one dtype")
    with pytest.raises(AssertionError, match="give adjacent tensors the same dtype"):
        start_cluster(path, [1], **options)


def test_most_dtype_runs_stay_under_the_cap_beside_downloads_and_model_changes(start_cluster, tmp_path):
    path, sites = tmp_path / "largest.safetensors", range(1, 9)
    options = {"aggregators": 2, "coordinators": 1, "memory_limit": "64MB", "slices": 8}
    cluster = start_cluster(write_alternating_tensors(path, 15_000, 6_000_000), sites, **options)
    with MemoryMonitor(cluster) as monitor:
        for run_count in (15_000, 14_998):
            write_alternating_tensors(path, run_count, 6_000_000)
            base = cluster.run_command("model", "publish", path, new_layout=True).expect_success()["round"]
            round_number = cluster.open_round(base=base, optimizer="adam", pass_size=3)
            commands = [cluster.start_submit(site, path, round_number, base=base) for site in sites]
            for site in sites[:4]:
                output_path = cluster.get_output_path(".safetensors")
                commands.append(
                    cluster.start_command("fetch", output_path, site=site, round=base, max_rate="4MB/s")
                )
            for command in commands:
                command.wait_for_exit().expect_success()
            cluster.wait_for_commit(round_number)
    assert max(monitor.peak_bytes.values()) <= 64_000_000
    resources = [node["resources"] for node in cluster.get_status()["nodes"] if node["resources"]]
    assert max(entry["peak_memory_bytes"] for entry in resources) <= 64_000_000


def stop_with_smallest_limit(cluster, *nodes):
    cluster.kill_nodes(*nodes)
    for node in nodes:
        config_path = cluster.get_data_directory(node).with_name("config.toml")
        config_path.write_text(
            re.sub(r"(?m)^memory_limit.*", 'memory_limit = "64MB"', config_path.read_text())
        )


def test_step_with_too_many_unstepped_tensors_is_refused(start_cluster, tmp_path):
    path, options = tmp_path / "model.safetensors", {"optimizer": "adam", "updates": "deltas", "min_sites": 1}
    save_file({f"{index:06}.running_var": np.ones(1, np.float32) for index in range(25_000)}, path)
    cluster = start_cluster(path, [1], aggregators=2, coordinators=1, memory_limit="64MB", slices=2)
    base = cluster.run_command("model", "publish", path).expect_success()["round"]
    result = cluster.run_command("round", "open", base=base, max_staleness=1, **options)
    result.expect_error(EXIT_REFUSED, "75000 lane ranges")
    round_number = cluster.open_round(base=base, **options)
    cluster.submit_update(1, path, round_number, base=base).expect_success()


def test_round_whose_sites_do_not_fit_the_smallest_aggregator_is_refused(start_cluster, workload):
    cluster = start_cluster(workload.model_path, "1-7000", aggregators=3, coordinators=1, slices=2)
    stop_with_smallest_limit(cluster, "aggregator-2")
    cluster.start_nodes("aggregator-2")
    wait_until(lambda: 64_000_000 in list_memory_limits(cluster), "report of the new limit")
    cluster.run_command("round", "open").expect_error(EXIT_REFUSED, "aggregator-2 does not hold a round")


def list_memory_limits(cluster):
    nodes = cluster.get_status()["nodes"]
    return [node["resources"]["memory_limit_bytes"] for node in nodes if node["resources"]]


def test_aggregator_joins_no_round_that_exceeds_its_limit(start_cluster, tmp_path):
    path = write_alternating_tensors(tmp_path / "model.safetensors", 20_000)
    cluster = start_cluster(path, [1], aggregators=3, coordinators=1, memory_limit="128MB", slices=3)
    round_number = cluster.open_round(min_sites=1)
    stop_with_smallest_limit(cluster, "aggregator-2")
    (start,) = cluster.spawn_nodes(["aggregator-2"])
    log_path = cluster.get_data_directory("aggregator-2").with_name("log")
    wait_until(lambda: f"stays down until round {round_number} ends" in log_path.read_text(), "refusal")
    assert 64_000_000 not in list_memory_limits(cluster)
    cluster.submit_update(1, path, round_number).expect_success()
    start.wait_for_exit().expect_success()
    wait_until(lambda: 64_000_000 in list_memory_limits(cluster), "registration")


def test_stored_model_with_too_many_dtype_runs_is_served_and_repaired(start_cluster, workload, tmp_path):
    path = write_alternating_tensors(tmp_path / "stored.safetensors", 40_000)
    cluster = start_cluster(path, [1], aggregators=2, coordinators=1, memory_limit="128MB", slices=8)
    base = cluster.run_command("model", "publish", path).expect_success()["round"]
    aggregators = cluster.list_nodes("aggregator")
    stop_with_smallest_limit(cluster, *aggregators)
    cluster.wipe_disk("aggregator-1")
    cluster.start_nodes(*aggregators)
    sums_directory = cluster.get_data_directory("aggregator-1") / "sums"
    wait_until(lambda: len(list(sums_directory.glob(f"round-{base}-*-final-*"))) == 8, "repair")
    assert len(load_file(cluster.fetch_round(base, ".safetensors"))) == 40_000
    cluster.run_command("round", "open", min_sites=1).expect_error(EXIT_REFUSED, "40000 runs of one dtype")
    cluster.run_command("model", "publish", workload.model_path, new_layout=True).expect_success()
    cluster.wait_until_healthy()


def test_mapped_code_fits_its_part_of_the_budget(cluster, workload):
    workload.run_round(cluster)
    assert get_resident_bytes(cluster.get_pid("aggregator-0"), "RssFile") <= read_code_budget(
        cluster, "aggregator-0"
    )
