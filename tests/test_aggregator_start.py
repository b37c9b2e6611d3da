"""What a restarted aggregator may claim and serve before it has checked its disk and heard from a leader."""

from pathlib import Path

from tests.support.command import EXIT_UNAVAILABLE, FAILPOINTS_BINARY, wait_until
from tests.support.connections import create_tls_context, exchange_messages, get_node_address, open_connection
from tests.support.disks import flip_bit
from tests.support.recovery import (
    recover_after_all_reports,
    restore_coordinators,
    save_coordinators,
    wait_for_warning,
)


def test_unverified_copies_do_not_make_the_cluster_healthy(start_cluster, workload):
    # With this many slices, round 1 becomes cold.
    cluster = start_cluster(workload.model_path, workload.sites, FAILPOINTS_BINARY, aggregators=3, slices=350)
    rounds = [workload.run_round(cluster) for _ in range(5)]
    directory = cluster.get_data_directory("aggregator-0")
    wait_until(lambda: list(directory.glob("cold/*/1/*")), "cold round")
    cluster.kill_nodes("aggregator-0")
    for path in [*directory.glob("cold/*/1/*"), *directory.glob("sums/round-4-*")]:
        flip_bit(path, 4100)
    cluster.start_nodes("aggregator-0", failpoints="aggregator-before-verification=pause")
    wait_for_warning(cluster, "being verified on aggregator-0")
    removal = cluster.run_command("node", "remove", "aggregator-1", leader_timeout="3s")
    removal.expect_error(EXIT_UNAVAILABLE)
    assert not cluster.get_status()["healthy"]

    cluster.kill_nodes("aggregator-0")
    cluster.start_nodes("aggregator-0")
    cluster.wait_until_healthy()
    cluster.wipe_disk("aggregator-1")
    for round_number in rounds:
        workload.check_output(cluster.fetch_round(round_number))


def test_copy_that_is_discarded_during_a_listing_is_repaired(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, FAILPOINTS_BINARY, aggregators=3, slices=350)
    rounds = [workload.run_round(cluster) for _ in range(5)]
    directory = cluster.get_data_directory("aggregator-0")
    wait_until(lambda: not list(directory.glob("sums/round-1-*")), "cold round")
    cluster.kill_nodes("aggregator-0")
    for path in directory.glob("cold/*/1/*"):
        flip_bit(path, 4100)
    # The verification deletes the files after they are listed, and before the listing reaches the index.
    failpoints = "aggregator-before-verification=sleep(2000);aggregator-after-cold-listing=1*sleep(8000)"
    cluster.start_nodes("aggregator-0", failpoints=failpoints)
    cluster.wait_until_healthy()
    cluster.wipe_disk("aggregator-1")
    workload.check_output(cluster.fetch_round(rounds[0]))


def test_aggregator_without_an_assignment_admits_no_revoked_site(cluster, workload):
    def probe_aggregator(site):
        address = get_node_address(cluster, "aggregator-0")
        with open_connection(address, create_tls_context(cluster.get_profile(site))) as connection:
            return exchange_messages(connection, ["Probe"])[-1]

    snapshots = save_coordinators(cluster)
    workload.run_round(cluster)
    cluster.run_command("site", "revoke", 4).expect_success()
    assert "Ok" in probe_aggregator(1)
    cluster.kill_nodes(*cluster.list_nodes())
    # A suspended leader lets an aggregator start, and gives it no assignment.
    restore_coordinators(cluster, snapshots)
    cluster.start_nodes(*cluster.list_nodes("aggregator"))
    wait_for_warning(cluster, "suspended")
    assert "no assignment" in probe_aggregator(4)["Err"]["message"]

    recover_after_all_reports(cluster)
    wait_until(lambda: "Ok" in probe_aggregator(1), "first assignment")
    assert probe_aggregator(4)["Err"]["code"] == "unauthorized"


def test_blocking_threads_share_allocator_arenas(start_cluster, workload):
    """Each of glibc's arenas keeps freed memory, and all but the first start at a multiple of 64 MiB."""
    cluster = start_cluster(
        workload.model_path, workload.sites, aggregators=2, slices=64, memory_limit="64MB"
    )
    workload.check_output(cluster.fetch_round(workload.run_round(cluster)))
    process_directory = Path(f"/proc/{cluster.get_pid('aggregator-0')}")
    mappings = [line.split() for line in (process_directory / "maps").read_text().splitlines()]
    starts = [int(fields[0].split("-")[0], 16) for fields in mappings if fields[1] == "rw-p"]
    arena_count = 1 + sum(start % (64 << 20) == 0 for start in starts)
    # One more mapping may be aligned by chance.
    assert arena_count <= 7 < len(list((process_directory / "task").iterdir()))
