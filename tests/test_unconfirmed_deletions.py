"""Aggregators delete a result only once a restore of the coordinators would not keep its round."""

import time

from tests.support.command import wait_until
from tests.support.recovery import (
    fail_metadata_writes,
    read_head,
    recover_after_all_reports,
    restore_coordinators,
    save_coordinators,
)


def list_result_files(cluster, round_number):
    directories = map(cluster.get_data_directory, cluster.list_nodes("aggregator"))
    return [path for directory in directories for path in directory.glob(f"sums/round-{round_number}-*")]


def test_unconfirmed_commit_does_not_delete_the_confirmed_round(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2, keep_rounds=1)
    aggregators, (coordinator,) = cluster.list_nodes("aggregator"), cluster.list_nodes("coordinator")
    confirmed_round = workload.run_round(cluster)
    snapshots = save_coordinators(cluster)
    round_number = cluster.open_round(workload.sites)
    for node in aggregators:
        wait_until(lambda node=node: read_head(cluster, node)["last_round"] == round_number, "stored opening")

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
