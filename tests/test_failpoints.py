"""A crash or an I/O error at each durable step costs time, and nothing else."""

import pytest

from tests.faults.machine_faults import FAILPOINTS
from tests.support.command import FAILPOINTS_BINARY, wait_until


def restart_with_failpoint(cluster, node, failpoint):
    cluster.kill_nodes(node)
    # The node may reach its failpoint before it is ready, so the exit code does not matter.
    cluster.spawn_nodes([node], failpoint)[0].wait_for_exit()


@pytest.mark.parametrize(("name", "action"), FAILPOINTS["aggregator"])
def test_aggregator_fails_at_a_durable_step(start_cluster, workload, name, action):
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY)
    restart_with_failpoint(cluster, "aggregator-1", f"{name}=2*off->{action}")
    cluster.wait_until_healthy()
    round_number = workload.run_round(cluster, pass_size=1)
    if action == "panic":
        assert cluster.get_pid("aggregator-1") is None
    cluster.kill_nodes("aggregator-1")
    cluster.start_nodes("aggregator-1")
    cluster.wait_until_healthy()
    cluster.wipe_disk("aggregator-2")
    workload.check_output(cluster.fetch_round(round_number))


def test_slices_leave_an_owner_whose_fold_cannot_read_an_intact_checkpoint(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=3, binary=FAILPOINTS_BINARY)
    restart_with_failpoint(cluster, "aggregator-1", "aggregator-upstream-read=return")
    cluster.wait_until_healthy()
    round_number = cluster.open_round(pass_size=1)
    for sites in ([1, 2], [3, 4]):
        for submit in workload.start_submits(cluster, round_number, sites, until="accepted").values():
            submit.wait_for_exit().expect_success()
    assert cluster.wait_for_commit(round_number)["accepted"] == workload.sites
    workload.check_output(cluster.fetch_round(round_number))
    log_path = cluster.get_data_directory("aggregator-1").with_name("log")
    assert "keeps failing to read" in log_path.read_text()


def test_panic_resolves_no_backtrace(start_cluster, workload):
    """The symbols of a backtrace would take more memory than the default limit."""
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY)
    cluster.environment["RUST_BACKTRACE"] = "1"
    restart_with_failpoint(cluster, "aggregator-1", "aggregator-fsync=panic")
    workload.run_round(cluster)
    log = cluster.get_data_directory("aggregator-1").with_name("log").read_text()
    assert "panicked at" in log
    assert "failpoint aggregator-fsync panic" in log
    assert "stack backtrace" not in log


@pytest.mark.parametrize("name", ["coordinator-before-accept", "coordinator-after-accept"])
@pytest.mark.parametrize("pass_size", [1, None], ids=["checkpoint", "commit"])
def test_leader_crashes_around_an_acceptance(start_cluster, workload, name, pass_size):
    """Every coordinator crashes at its first acceptance, and is then started without the failpoint."""
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY)
    coordinators = cluster.list_nodes("coordinator")
    cluster.kill_nodes(*coordinators)
    cluster.start_nodes(*coordinators, failpoints=f"{name}=panic")
    round_number = cluster.open_round(pass_size=pass_size)
    submits = workload.start_submits(cluster, round_number)
    wait_until(lambda: not all(map(cluster.get_pid, coordinators)), "crash")

    def restart_crashed_nodes():
        for start in cluster.spawn_nodes(coordinators):
            start.wait_for_exit()
        return not any(submit.is_running() for submit in submits.values())

    wait_until(restart_crashed_nodes, "end of the round")
    workload.check_commit(cluster, round_number, submits)


@pytest.mark.parametrize("step", ["before-snapshot-write", "after-snapshot-write", "before-log-purge"])
def test_coordinator_crashes_while_it_refills_an_empty_disk(start_cluster, workload, step):
    cluster = start_cluster(workload.model_path, workload.sites, binary=FAILPOINTS_BINARY)
    round_number = workload.run_round(cluster)
    cluster.wipe_disk("coordinator-1")
    restart_with_failpoint(cluster, "coordinator-1", f"coordinator-{step}=panic")
    wait_until(lambda: cluster.get_pid("coordinator-1") is None, "crash")
    cluster.start_nodes("coordinator-1")
    cluster.wait_until_healthy()
    cluster.kill_nodes("coordinator-2")
    workload.check_output(cluster.fetch_round(round_number))
    workload.run_round(cluster)


def test_read_errors_on_every_holder_delete_nothing(start_cluster, workload):
    cluster = start_cluster(
        workload.model_path, workload.sites, binary=FAILPOINTS_BINARY, aggregators=2, slices=2
    )
    round_number = workload.run_round(cluster)
    aggregators = cluster.list_nodes("aggregator")
    cluster.kill_nodes(*aggregators)
    cluster.start_nodes(*aggregators, failpoints="aggregator-scrub-read=return")
    wait_until(lambda: cluster.get_status()["under_replicated_slice_count"] == 2, "unreadable slices")
    cluster.kill_nodes(*aggregators)
    cluster.start_nodes(*aggregators)
    workload.check_output(cluster.fetch_round(round_number))
