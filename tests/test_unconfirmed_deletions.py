"""Aggregators delete a result only once a restore of the coordinators would not keep its round."""

import re
import subprocess
import time

from tests.support.command import wait_until
from tests.support.disk_errors import DiskErrors
from tests.support.recovery import (
    fail_metadata_writes,
    read_head,
    recover_after_all_reports,
    restore_coordinators,
    save_coordinators,
)
from tests.support.workload import Workload

SLOW_SYNC_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) { usleep(200000); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { usleep(200000); return syscall(SYS_fdatasync, descriptor); }
"""


def list_result_files(cluster, round_number):
    directories = map(cluster.get_data_directory, cluster.list_nodes("aggregator"))
    return [path for directory in directories for path in directory.glob(f"sums/round-{round_number}-*")]


def open_stored_round(cluster, workload):
    round_number = cluster.open_round(workload.sites)
    for node in cluster.list_nodes("aggregator"):
        wait_until(lambda node=node: read_head(cluster, node)["last_round"] == round_number, "stored opening")
    return round_number


def test_unconfirmed_commit_does_not_delete_the_confirmed_round(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2, keep_rounds=1)
    aggregators, (coordinator,) = cluster.list_nodes("aggregator"), cluster.list_nodes("coordinator")
    confirmed_round = workload.run_round(cluster)
    snapshots = save_coordinators(cluster)
    round_number = open_stored_round(cluster, workload)

    log_path = cluster.get_data_directory(coordinator).with_name("log")
    with fail_metadata_writes(cluster, aggregators):
        workload.start_submits(cluster, round_number)
        wait_until(lambda: "expire_rounds" in log_path.read_text(), "expiry")
        time.sleep(3)  # The aggregators receive the expiry within milliseconds.
        cluster.kill_nodes(coordinator)
    restore_coordinators(cluster, snapshots)
    assert recover_after_all_reports(cluster)["latest_committed_round"] == confirmed_round
    workload.check_output(cluster.fetch_round(confirmed_round))

    workload.run_round(cluster)
    wait_until(
        lambda: not list_result_files(cluster, confirmed_round) + list_result_files(cluster, round_number),
        "deletion of the earlier results",
    )


def test_aggregator_that_cannot_store_heads_deletes_expired_results(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=3, keep_rounds=1)
    first_round = workload.run_round(cluster)
    assert list_result_files(cluster, first_round)
    with fail_metadata_writes(cluster, cluster.list_nodes("aggregator")[:1]):
        workload.run_round(cluster)
        wait_until(lambda: not list_result_files(cluster, first_round), "deletion of the expired result")


def test_old_result_is_deleted_although_no_aggregator_can_store_the_commit(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2, keep_rounds=2)
    aggregators, (old_round, confirmed_round) = (
        cluster.list_nodes("aggregator"),
        [workload.run_round(cluster) for _ in range(2)],
    )
    round_number = open_stored_round(cluster, workload)
    with fail_metadata_writes(cluster, aggregators):
        submits = workload.start_submits(cluster, round_number)
        wait_until(lambda: not list_result_files(cluster, old_round), "deletion", timeout_seconds=60)
        assert list_result_files(cluster, confirmed_round)
    workload.check_commit(cluster, round_number, submits)


def test_round_opens_before_a_slow_aggregator_has_deleted_the_expired_result(start_cluster, tmp_path):
    workload = Workload(tmp_path / "updates", [1, 2], element_count=1_500_003)
    # Each disk holds its share of two rounds, and not of three.
    disk_limit = f"{int(2.45 * workload.update_bytes * 2 / 3)}B"
    options = {"coordinators": 1, "aggregators": 3, "slices": 3, "keep_rounds": 1, "disk_limit": disk_limit}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    library_path = tmp_path / "preload.so"
    command = ["cc", "-shared", "-fPIC", "-o", library_path, "-x", "c", "-"]
    subprocess.run(command, input=SLOW_SYNC_SOURCE, text=True, check=True)
    cluster.kill_nodes("aggregator-2")
    cluster.environment["LD_PRELOAD"] = str(library_path)
    cluster.start_nodes("aggregator-2")
    del cluster.environment["LD_PRELOAD"]
    cluster.wait_until_healthy()
    for _ in range(4):
        round_number = workload.run_round(cluster)
    workload.check_output(cluster.fetch_round(round_number))


def test_hung_write_of_the_metadata_marks_the_disk_as_failing(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=3)
    errors = DiskErrors(cluster, "aggregator-0")
    errors.delay_syncs(cluster.get_data_directory("aggregator-0") / "metadata", 3600)
    workload.run_round(cluster)
    status = wait_until(
        cluster.get_status,
        "failing disk",
        lambda status: any(node["state"] == "disk_failing" for node in status.get("nodes", [])),
        timeout_seconds=60,
    )
    assert [node["name"] for node in status["nodes"] if node["state"] == "disk_failing"] == ["aggregator-0"]
    assert not status["healthy"]
    errors.clear_errors()
    cluster.wait_until_healthy()
    workload.run_round(cluster)


def test_slices_leave_an_aggregator_whose_space_waits_for_its_head(start_cluster, tmp_path):
    """The syncs are too short to count as hung, so a fold that waited for the space would have no timeout."""
    workload = Workload(tmp_path / "updates", [1, 2], element_count=1_500_003)
    options = {"coordinators": 1, "aggregators": 3, "slices": 3, "keep_rounds": 1}
    # With third copies, the small disk could delete its own copies and not fill up.
    cluster = start_cluster(workload.model_path, workload.sites, copies=2, **options)
    directory = cluster.get_data_directory("aggregator-0")
    # Beside two rounds, this disk holds the replica of a third or its own slice, and not both.
    limit_line = f'disk_limit = "{int(2.7 * workload.update_bytes * 2 / 3)}B"\n'
    config_path = directory.with_name("config.toml")
    config_path.write_text(limit_line + re.sub(r"disk_limit = .*\n", "", config_path.read_text()))
    errors = DiskErrors(cluster, "aggregator-0")
    workload.run_round(cluster)
    errors.delay_syncs(directory / "metadata", 9)
    for _ in range(2):
        workload.run_round(cluster)
    assert "would exceed disk_limit" in directory.with_name("log").read_text()
    coordinator_log = cluster.get_data_directory("coordinator-0").with_name("log").read_text()
    assert "moving slices from aggregator-0 because its disk is failing" in coordinator_log
