"""Sets `--max-norm` during a round, on disks that have no space for a second version of its sums."""

import re
from collections.abc import Callable
from pathlib import Path

from tests.support.cluster import Cluster
from tests.support.command import wait_until
from tests.support.workload import Workload


def start_small_cluster(start_cluster: Callable[..., Cluster], directory: Path) -> tuple[Cluster, Workload]:
    """Each disk holds two slices of the kept round and two of the live one. `aggregator-2` is slow."""
    workload = Workload(directory / "updates", [1, 2, 3], element_count=3_000_000)
    options = {"aggregators": 3, "coordinators": 1, "slices": 3, "keep_rounds": 1, "disk_limit": "17MB"}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    config_path = cluster.get_data_directory("aggregator-2").with_name("config.toml")
    config_path.write_text(
        'max_ingress = "1MB/s"\n' + re.sub(r"max_ingress = .*\n", "", config_path.read_text())
    )
    cluster.kill_nodes("aggregator-2")
    cluster.start_nodes("aggregator-2")
    cluster.wait_until_healthy()
    return cluster, workload


def set_limit_on_full_disks(cluster: Cluster, round_number: int, full_count: int) -> None:
    """Waits until `full_count` aggregators hold two results of the round."""

    def count_full_disks() -> int:
        directories = map(cluster.get_data_directory, cluster.list_nodes("aggregator"))
        return sum(len(list(path.glob(f"sums/round-{round_number}-*-final-*"))) == 2 for path in directories)

    wait_until(count_full_disks, f"{full_count} full disks", lambda count: count >= full_count)
    cluster.run_command("settings", "set", max_norm=1e30).expect_success()
