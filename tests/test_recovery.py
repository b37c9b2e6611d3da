"""All coordinators return with old disks, and the aggregators show what those lack."""

import signal
import time

import pytest

from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, EXIT_UNAVAILABLE, wait_until
from tests.support.disks import save_disk
from tests.support.duplicates import start_duplicate
from tests.support.models import save_models
from tests.support.recovery import (
    recover_after_all_reports,
    restore_block_snapshots,
    restore_coordinators,
    save_coordinators,
    wait_for_stored_heads,
    wait_for_warning,
)
from tests.support.reference import generate_vector
from tests.support.workload import Workload


def list_results(cluster):
    return sorted(cluster.directory.glob("nodes/aggregator-*/data/sums/*-final-*"))


def expect_unavailable(cluster, *arguments, site=None):
    cluster.run_command(*arguments, site=site, leader_timeout="300ms").expect_error(EXIT_UNAVAILABLE)


def list_round_states(cluster):
    return {
        entry["round"]: entry["state"]
        for entry in cluster.run_command("round", "list").expect_success()["rounds"]
    }


@pytest.fixture
def other_workload(tmp_path, workload):
    return Workload(tmp_path / "updates", workload.sites[:3], seed=1)


@pytest.mark.parametrize("aggregators", ["running", "restarted"])
def test_restored_coordinators_wait_for_the_operator_and_lose_nothing(
    cluster, workload, other_workload, aggregators
):
    for _ in range(2):
        workload.run_round(cluster)
    snapshots = save_coordinators(cluster)
    assert other_workload.run_round(cluster) == 3
    cluster.run_command("round", "abort", cluster.open_round()).expect_success()
    assert workload.run_round(cluster) == 5
    for arguments in [("round", "pin", 1), ("round", "delete", 2), ("site", "revoke", 4)]:
        cluster.run_command(*arguments).expect_success()
    # The aggregators seal round 6's result as if site 3 will not offer, but the round is still open.
    other_workload.start_submits(cluster, cluster.open_round(), [1, 2])
    wait_until(lambda: list(cluster.directory.glob("nodes/*/data/sums/*round-6-*")), "a sum of round 6")
    if aggregators == "restarted":
        cluster.kill_nodes(*cluster.list_nodes())
    # The files of the deleted round 2 and the speculative sums of round 6 may still be deleted.
    results = [path for path in list_results(cluster) if not path.name.startswith(("round-2-", "round-6-"))]
    restore_coordinators(cluster, snapshots)
    cluster.start_nodes(*cluster.list_nodes("aggregator"))

    wait_for_warning(cluster, "suspended")
    expect_unavailable(cluster, "fetch", cluster.get_output_path(), site=4)
    expect_unavailable(cluster, "round", "open")
    assert all(path.exists() for path in results)

    assert cluster.run_command("recover").expect_success()["latest_committed_round"] == 5
    assert [number for number, state in list_round_states(cluster).items() if state != "committed"] == [4, 6]
    assert cluster.show_round(1)["is_pinned"] and cluster.show_round(2)["is_deleted"]
    other_workload.check_output(cluster.fetch_round(3, site=1))
    workload.check_output(cluster.fetch_round(5, site=1))
    cluster.run_command("fetch", cluster.get_output_path(), site=4).expect_error(EXIT_REFUSED, "revoked")
    assert other_workload.run_round(cluster) == 7
    cluster.wait_until_healthy()


def test_latest_disks_end_a_suspension(cluster, workload):
    old_snapshots = save_coordinators(cluster)
    workload.run_round(cluster)
    latest_snapshots = save_coordinators(cluster)
    restore_coordinators(cluster, old_snapshots)
    wait_for_warning(cluster, "suspended")
    restore_coordinators(cluster, latest_snapshots)
    workload.check_output(cluster.fetch_round(1))
    assert workload.run_round(cluster) == 2


def test_round_that_was_live_in_the_copy_is_recovered_as_committed(cluster, workload):
    round_number = cluster.open_round()
    submits = workload.start_submits(cluster, round_number, [1, 2])
    cluster.wait_for_offers(round_number, submits)
    snapshots = save_coordinators(cluster)
    workload.check_commit(
        cluster, round_number, submits | workload.start_submits(cluster, round_number, [3, 4])
    )
    restore_coordinators(cluster, snapshots)
    cluster.run_command("recover").expect_success()
    assert cluster.wait_for_commit(round_number)["accepted"] == workload.sites
    workload.check_output(cluster.fetch_round(round_number))


def test_round_that_a_recovery_aborts_keeps_its_options(cluster, workload):
    base = workload.run_round(cluster)
    snapshots = save_coordinators(cluster)
    step = {
        "base": base,
        "optimizer": "nesterov",
        "learning_rate": 0.5,
        "updates": "deltas",
        "max_staleness": 2,
    }
    round_number = cluster.open_round(min_sites=3, cutoff="7m", deadline="9m", max_overtime="1m", **step)
    opened = cluster.show_round(round_number)
    wait_for_stored_heads(cluster, cluster.list_nodes("aggregator"), round_number, has_ended=False)
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    recovered = cluster.show_round(round_number)
    changed_keys = {key for key in opened | recovered if opened.get(key) != recovered.get(key)}
    assert changed_keys == {"state", "abort_reason", "ended_at_ms", "invited"}


def test_deleted_round_stays_expired_after_a_second_recovery(cluster, workload):
    workload.run_round(cluster)
    snapshot_sets = [save_coordinators(cluster) for _ in range(2)]
    for _ in range(2):
        workload.run_round(cluster)
    cluster.run_command("round", "delete", 2).expect_success()
    for snapshots in reversed(snapshot_sets):
        restore_coordinators(cluster, snapshots)
        cluster.run_command("recover").expect_success()
        result = cluster.run_command("fetch", cluster.get_output_path(), round=2)
        result.expect_error(EXIT_REFUSED, "round 2 is deleted")
        assert result.last_line["error"] == "expired"
        cluster.wait_until_healthy()


def test_publish_that_a_recovery_aborts_exits_as_aborted(cluster, workload):
    workload.run_round(cluster)
    snapshots = save_coordinators(cluster)
    publish = cluster.start_command("model", "publish", workload.model_path, max_rate="10KB/s")
    # A publish that has not learned its round yet would open another after the recovery.
    publish.wait_for_bytes_sent(1)
    restore_coordinators(cluster, snapshots)
    cluster.run_command("recover").expect_success()
    publish.wait_for_exit().expect_error(EXIT_ABORTED, "lost their state")


def test_recovery_keeps_a_new_model_and_optimizer_state(start_cluster, tmp_path):
    """Round 1 cannot be deleted in the restored state, where it has the current model's frozen tensors."""
    paths = save_models(
        tmp_path, {site: {name: generate_vector([site, ord(name)], 5001) for name in "ab"} for site in (1, 2)}
    )
    cluster = start_cluster(paths[1], paths)
    cluster.run_command("model", "publish", paths[1], freeze="a").expect_success()
    snapshots = save_coordinators(cluster)
    cluster.run_command("model", "publish", paths[2], freeze="b").expect_success()
    cluster.run_command("round", "delete", 1).expect_success()

    def run_step(base):
        round_number = cluster.open_round(base=base, optimizer="nesterov", learning_rate=0.5)
        for site, path in paths.items():
            cluster.start_submit(site, path, round_number, base=base)
        cluster.wait_for_commit(round_number)
        return cluster.fetch_round(round_number, ".safetensors").read_bytes()

    run_step(2)
    expected = run_step(3)
    restore_coordinators(cluster, snapshots)
    cluster.run_command("recover").expect_success()
    assert cluster.show_round(1)["is_deleted"]
    assert run_step(3) == expected
    cluster.wait_until_healthy()


def test_late_aggregators_suspend_a_log_that_has_grown_past_theirs(cluster, workload, other_workload):
    """Two aggregators miss rounds 1 and 2, and the operator goes on without the two that have them."""
    stale, other_nodes = cluster.list_nodes("aggregator")[:2], cluster.list_nodes("aggregator")[2:]
    snapshots = save_coordinators(cluster)
    cluster.kill_nodes(*stale)
    for _ in range(2):
        workload.run_round(cluster)
    cluster.run_command("site", "revoke", 4).expect_success()
    cluster.kill_nodes(*other_nodes)
    results = list_results(cluster)
    restore_block_snapshots(cluster, snapshots)
    cluster.spawn_nodes(stale)
    wait_for_warning(cluster, f"start {', '.join(other_nodes)}, or")
    cluster.run_command("recover").expect_error(EXIT_REFUSED, *other_nodes, "--skip-silent")
    expect_unavailable(cluster, "round", "open")

    # The operator wrongly takes the snapshots for the latest disks.
    cluster.run_command("recover", "--skip-silent", "--trust-disks").expect_success()
    assert other_workload.run_round(cluster) == 1
    for count in range(100, 160):
        cluster.run_command("settings", "set", keep_rounds=count).expect_success()
    cluster.spawn_nodes(other_nodes)
    wait_for_warning(cluster, "suspended")
    expect_unavailable(cluster, "round", "open")
    wait_until(
        lambda: cluster.run_command("recover").expect_error(EXIT_REFUSED)["message"],
        "refusal of the reused number",
        lambda message: "round 1" in message and "--discard-unrecoverable" in message,
    )
    assert all(path.exists() for path in results)

    cluster.run_command("recover", "--discard-unrecoverable").expect_success()
    other_workload.check_output(cluster.fetch_round(1))
    workload.check_output(cluster.fetch_round(2))
    cluster.run_command("round", "list", site=4).expect_error(EXIT_REFUSED, "revoked")
    assert cluster.run_command("settings", "show").expect_success()["keep_rounds"] == 159
    assert other_workload.run_round(cluster) == 3
    cluster.wait_until_healthy()


def test_majority_that_missed_the_lost_period_does_not_confirm_a_restore(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=5)
    stale, other_nodes = cluster.list_nodes("aggregator")[:3], cluster.list_nodes("aggregator")[3:]
    workload.run_round(cluster)
    cluster.kill_nodes(*stale)
    snapshots = save_coordinators(cluster)
    assert workload.run_round(cluster) == 2
    cluster.kill_nodes(*other_nodes)
    restore_coordinators(cluster, snapshots)
    cluster.spawn_nodes(stale)
    wait_for_warning(cluster, f"start {', '.join(other_nodes)}, or")
    # This is twice the time after which a quorum is enough.
    cluster.run_command("round", "open", leader_timeout="4s").expect_error(EXIT_UNAVAILABLE)

    cluster.spawn_nodes(other_nodes)
    recover_after_all_reports(cluster)
    workload.check_output(cluster.fetch_round(2))
    assert workload.run_round(cluster) == 3


def test_round_that_silent_aggregators_may_have_committed_is_not_called_aborted(cluster, workload):
    stale, other_nodes = cluster.list_nodes("aggregator")[:2], cluster.list_nodes("aggregator")[2:]
    snapshots = save_coordinators(cluster)
    cluster.run_command("round", "abort", cluster.open_round()).expect_success()
    assert cluster.open_round() == 2
    for node in stale:
        head_path = cluster.get_data_directory(node) / "metadata/head"
        wait_until(head_path.exists, f"head of {node}")
        wait_until(head_path.read_bytes, f"round 2 on {node}", lambda head: b"last_round\x02" in head)
    cluster.kill_nodes(*stale)
    workload.check_commit(cluster, 2, workload.start_submits(cluster, 2))
    for node in other_nodes:
        head_path = cluster.get_data_directory(node) / "metadata/head"
        wait_until(head_path.read_bytes, f"commit on {node}", lambda head: b"round_ended\xc3" in head)
    cluster.kill_nodes(*other_nodes)
    restore_coordinators(cluster, snapshots)
    cluster.spawn_nodes(stale)
    wait_for_warning(cluster, "suspended")

    cluster.run_command("recover", "--skip-silent").expect_success()
    cluster.run_command("round", "wait", 2).expect_error(EXIT_REFUSED, "outcome of round 2 is unknown")
    assert list_round_states(cluster) == {1: "aborted"}

    cluster.spawn_nodes(other_nodes)
    recover_after_all_reports(cluster)
    workload.check_output(cluster.fetch_round(2))
    assert workload.run_round(cluster) > 2


def test_restarted_coordinators_go_on_without_one_aggregator(cluster, workload):
    workload.run_round(cluster)
    cluster.kill_nodes("aggregator-0", *cluster.list_nodes("coordinator"))
    cluster.start_nodes(*cluster.list_nodes("coordinator"))
    assert workload.run_round(cluster) == 2


@pytest.mark.parametrize("coordinators", ["restarted", "restored"])
def test_aggregators_report_after_an_interrupted_metadata_read(cluster, workload, coordinators):
    workload.run_round(cluster)
    snapshots = save_coordinators(cluster) if coordinators == "restored" else None
    workload.run_round(cluster)
    # Each aggregator receives the new head in its socket buffer, and reads the configuration after the kill.
    for node in cluster.list_nodes("aggregator"):
        cluster.signal_node(node, signal.SIGSTOP)
    change = cluster.start_command("settings", "set", keep_rounds=100)
    wait_until(lambda: cluster.get_status()["settings"]["keep_rounds"] == 100, "the change")
    change.kill()
    cluster.kill_nodes(*cluster.list_nodes("coordinator"))
    for node in cluster.list_nodes("aggregator"):
        cluster.signal_node(node, signal.SIGCONT)
    if snapshots:
        restore_coordinators(cluster, snapshots)
        cluster.run_command("recover").expect_success()
    else:
        cluster.start_nodes(*cluster.list_nodes("coordinator"))
    assert workload.run_round(cluster) == 3


@pytest.mark.parametrize("original", ["running", "stopped"])
def test_duplicate_of_an_aggregator_gets_no_work(start_cluster, workload, original):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=3)
    snapshot_directory = save_disk(cluster, "aggregator-0")
    if original == "stopped":
        cluster.kill_nodes("aggregator-0")
    duplicate = start_duplicate(cluster, "aggregator-0", snapshot_directory)
    time.sleep(2)
    round_number = workload.run_round(cluster)
    log = duplicate.kill().stderr
    assert ("Stop the duplicate" if original == "running" else "cannot connect to aggregator-0") in log
    assert '"registered"' not in log
    cluster.kill_nodes("aggregator-1")
    workload.check_output(cluster.fetch_round(round_number))


def test_recovery_keeps_the_time_of_the_next_scheduled_round(cluster):
    snapshots = save_coordinators(cluster)
    cluster.run_command("schedule", "set", every="24h").expect_success()
    wait_until(lambda: 1 in list_round_states(cluster), "the first scheduled round")
    cluster.run_command("round", "abort", 1).expect_success()
    expected_ms = cluster.get_status()["next_round_at_ms"]
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    cluster.wait_until_healthy()
    assert cluster.get_status()["next_round_at_ms"] == expected_ms
    assert list_round_states(cluster) == {1: "aborted"}


def test_authority_recovers_without_a_valid_operator_profile(cluster, workload):
    revoked_profile = cluster.get_profile().read_bytes()
    cluster.run_command("renew").expect_success()
    snapshots = save_coordinators(cluster)
    workload.run_round(cluster)
    restore_coordinators(cluster, snapshots)
    wait_for_warning(cluster, "suspended")
    cluster.get_profile().write_bytes(revoked_profile)
    cluster.run_command("recover").expect_error(EXIT_REFUSED, "revoked")
    wait_until(
        lambda: cluster.run_command("recover", authority=cluster.directory / "authority.toml"),
        "report of every aggregator",
        lambda result: "have not reported" not in result.last_line.get("message", ""),
    ).expect_success()
    workload.check_output(cluster.fetch_round(1, site=1))
