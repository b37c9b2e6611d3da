"""What a recovery keeps of retention, deletions, removals, revocations and exports."""

import pytest
from safetensors.numpy import load_file, save_file

from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, wait_until
from tests.support.object_store import BUCKET
from tests.support.recovery import (
    LostPeriod,
    recover_after_all_reports,
    restore_block_snapshots,
    restore_coordinators,
    save_coordinators,
    wait_for_stored_actions,
    wait_for_stored_heads,
    wait_for_warning,
)
from tests.support.reference import assert_same_tensors, generate_vector
from tests.test_archive import create_cluster, store  # noqa: F401
from tests.test_archive_outages import start_follower
from tests.test_backup import publish_rounds
from tests.test_diverged_logs import lose_changes
from tests.test_keys import copy_file, expect_refusal


def list_kept_rounds(cluster):
    rounds = cluster.run_command("round", "list").expect_success()["rounds"]
    return [entry["round"] for entry in rounds if entry["state"] == "committed" and not entry["is_deleted"]]


@pytest.mark.parametrize("last_round", ["live", "rollback"])
def test_recovery_keeps_the_stale_bases(start_cluster, workload, last_round):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, keep_rounds=100)
    publish_rounds(cluster, workload.model_path, 4)
    snapshots = save_coordinators(cluster)
    options = {"base": 4, "optimizer": "sgd", "updates": "deltas", "max_staleness": 2}
    assert cluster.open_round([1], min_sites=1, **options) == 5
    if last_round == "rollback":
        cluster.submit_update(1, workload.paths[1], 5, base=4, updates="deltas").expect_success()
        assert cluster.run_command("model", "rollback", 5).expect_success()["round"] == 6
    head = (5, False) if last_round == "live" else (6, True)
    wait_for_stored_heads(cluster, cluster.list_nodes("aggregator"), *head)
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)

    expected = list_kept_rounds(cluster)[-3:]
    cluster.run_command("settings", "set", keep_rounds=1).expect_success()
    wait_until(lambda: list_kept_rounds(cluster), "deletion of round 1", lambda kept: 1 not in kept)
    assert list_kept_rounds(cluster) == expected


def test_merge_keeps_a_deleted_round_deleted_unless_it_is_pinned(cluster, workload):
    publish_rounds(cluster, workload.model_path, 3)
    with lose_changes(cluster) as period:
        for round_number in (1, 3):
            cluster.run_command("round", "delete", round_number).expect_success()
    cluster.run_command("round", "pin", 1).expect_success()
    period.recover_with_current_nodes()
    assert list_kept_rounds(cluster) == [1, 2]
    assert cluster.run_command("fetch", cluster.get_output_path(), site=1).expect_success()["round"] == 2


@pytest.mark.parametrize("is_frozen", [False, True], ids=["pinned", "frozen"])
def test_copy_that_has_expired_a_round_recovers_it_if_a_merge_has_kept_it(start_cluster, tmp_path, is_frozen):
    model = {name: generate_vector([index], 1000) for index, name in enumerate("ab")}
    save_file(model, model_path := tmp_path / "model.safetensors")
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=4, slices=1)
    other_nodes = cluster.list_nodes("aggregator")[2:]
    cluster.kill_nodes(*other_nodes)
    cluster.run_command("model", "publish", model_path, *["--freeze", "b"] * is_frozen).expect_success()
    cluster.start_nodes(*other_nodes)
    cluster.wait_until_healthy()
    # The holders of round 1 are down while it expires.
    with lose_changes(cluster) as period:
        cluster.run_command("model", "publish", model_path, *["--new-layout"] * is_frozen).expect_success()
        cluster.run_command("settings", "set", keep_rounds=1).expect_success()
        wait_until(lambda: list_kept_rounds(cluster) == [2], "expiry of round 1")
        cluster.run_command("settings", "set", keep_rounds="all").expect_success()
        later_snapshots = save_coordinators(cluster)
    save_file({"a": model["a"]} if is_frozen else model, update_path := tmp_path / "update.safetensors")
    last_round = cluster.run_round({1: update_path}, min_sites=1)
    period.recover_with_current_nodes()
    if not is_frozen:
        cluster.run_command("round", "pin", 1).expect_success()
    cluster.wait_until_healthy()

    restore_coordinators(cluster, later_snapshots)
    recover_after_all_reports(cluster)
    assert list_kept_rounds(cluster) == [1, 2, last_round]
    assert cluster.show_round(1)["is_pinned"] != is_frozen
    for round_number in (1, last_round):
        assert_same_tensors(load_file(cluster.fetch_round(round_number, ".safetensors")), model)


def test_merge_keeps_a_deleted_round_whose_frozen_tensors_the_lost_log_needs(start_cluster, tmp_path):
    model = {name: generate_vector([index], 1000) for index, name in enumerate("ab")}
    save_file(model, model_path := tmp_path / "model.safetensors")
    save_file({"a": model["a"]}, update_path := tmp_path / "update.safetensors")
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=4, slices=1)
    other_nodes = cluster.list_nodes("aggregator")[:2]
    cluster.kill_nodes(*other_nodes)
    cluster.run_command("model", "publish", model_path, freeze="b").expect_success()
    cluster.start_nodes(*other_nodes)
    cluster.wait_until_healthy()
    with lose_changes(cluster) as period:
        assert cluster.run_round({1: update_path}, min_sites=1) == 2
    cluster.run_command("model", "publish", model_path, "--new-layout").expect_success()
    cluster.run_command("round", "delete", 1).expect_success()
    period.recover_with_current_nodes()
    assert_same_tensors(load_file(cluster.fetch_round(2, ".safetensors")), model)


def test_aggregators_rewrite_only_the_records_that_differ_after_a_merge(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=4)
    publish_rounds(cluster, workload.model_path, 2)
    wait_for_stored_heads(cluster, cluster.list_nodes("aggregator"), 2, has_ended=True)
    with lose_changes(cluster) as period:
        cluster.run_command("round", "pin", 2).expect_success()
    paths = [cluster.get_data_directory("aggregator-0") / f"metadata/round-{number}" for number in (1, 2)]
    write_times = [path.stat().st_mtime_ns for path in paths]
    period.recover_with_current_nodes()
    wait_for_stored_actions(cluster, "aggregator-0")
    assert [path.stat().st_mtime_ns > time for path, time in zip(paths, write_times, strict=True)] == [
        False,
        True,
    ]


def test_merge_reopens_no_used_invitation_and_lists_no_removed_cache(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=4)
    token = cluster.run_command("site", "invite", 7).expect_success()["invitations"][0]["token"]
    removed_url, added_url = "http://127.0.0.1:1/removed", "http://127.0.0.1:1/added"
    cluster.run_command("cache", "add", removed_url).expect_success()

    def enroll_site():
        return cluster.spawn("enroll", token, "--output", cluster.get_output_path(".toml")).wait_for_exit()

    with lose_changes(cluster) as period:
        enroll_site().expect_success()
        cluster.run_command("cache", "remove", removed_url).expect_success()
    cluster.run_command("site", "add", 7).expect_success()
    cluster.run_command("cache", "add", added_url).expect_success()
    period.recover_with_current_nodes()
    listed = str(cluster.run_command("cache", "list").expect_success())
    assert (removed_url in listed, added_url in listed, enroll_site().exit_code) == (
        False,
        True,
        EXIT_REFUSED,
    )


@pytest.mark.parametrize("lost_log_count", [1, 2])
def test_merge_drains_the_removed_holders_of_a_later_round(cluster, workload, lost_log_count):
    period = LostPeriod(cluster)
    for node in period.stale_nodes:
        cluster.run_command("node", "remove", node).expect_success()
    # Of two lost logs, the one with more restarts is merged first.
    for _ in range(2 if lost_log_count == 2 else 0):
        cluster.kill_nodes(*period.snapshots)
        cluster.start_nodes(*period.snapshots)
        cluster.wait_until_healthy()
    period.restore_without_current_nodes()
    later = workload.run_round(cluster)
    if lost_log_count == 2:
        restore_coordinators(cluster, period.snapshots)
    period.recover_with_current_nodes()
    workload.check_output(cluster.fetch_round(later))

    expected = f"had removed {', '.join(period.stale_nodes)}"
    assert any(expected in line for line in cluster.get_status()["warnings"])
    for node in period.stale_nodes:
        wait_until(
            cluster.get_status,
            f"drain of {node}",
            lambda status, node=node: (
                {entry["name"]: entry["state"] for entry in status["nodes"]}[node] == "drained"
            ),
        )
        cluster.run_command("node", "remove", node).expect_success()
    cluster.wait_until_healthy()
    workload.check_output(cluster.fetch_round(later))


def commit_round_on_removed_nodes(cluster, workload):
    """Returns the period, copies of the coordinators that have removed its stale nodes, and the round."""
    period = LostPeriod(cluster)
    for node in period.stale_nodes:
        cluster.run_command("node", "remove", node).expect_success()
    workload.run_round(cluster)
    later_snapshots = save_coordinators(cluster)
    period.restore_without_current_nodes()
    return period, later_snapshots, workload.run_round(cluster)


def test_copy_that_has_removed_aggregators_keeps_them_if_a_merge_has_kept_them(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=4)
    period, later_snapshots, round_number = commit_round_on_removed_nodes(cluster, workload)
    period.recover_with_current_nodes()
    for node in period.current_nodes:
        wait_for_stored_actions(cluster, node)
    restore_coordinators(cluster, later_snapshots)
    recover_after_all_reports(cluster)
    assert {node["name"] for node in cluster.get_status()["nodes"]} >= set(period.stale_nodes)
    for node in period.stale_nodes:
        cluster.run_command("node", "drain", node, "--wait").expect_success()
    assert all(map(cluster.get_pid, period.stale_nodes))
    workload.check_output(cluster.fetch_round(round_number))


@pytest.mark.parametrize("is_discarded", [False, True])
def test_copy_that_has_removed_the_aggregators_of_another_log_does_not_resume(
    start_cluster, workload, is_discarded
):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=4)
    period, later_snapshots, round_number = commit_round_on_removed_nodes(cluster, workload)
    restore_coordinators(cluster, later_snapshots)
    expected = f"another log: {', '.join(period.stale_nodes)};"
    wait_for_warning(cluster, expected)
    cluster.spawn_nodes(period.current_nodes)
    cluster.run_command("recover").expect_error(EXIT_REFUSED, expected)
    if is_discarded:
        wait_until(
            lambda: cluster.run_command("recover", "--discard-unrecoverable").exit_code == 0, "recovery"
        )
        wait_until(
            lambda: not any(map(cluster.get_pid, period.stale_nodes)), "exit of the removed aggregators"
        )
    else:
        restore_coordinators(cluster, period.snapshots)
        recover_after_all_reports(cluster)
        workload.check_output(cluster.fetch_round(round_number))
    workload.check_output(cluster.fetch_round(1))


@pytest.mark.parametrize("is_revoked_in_backup", [False, True])
def test_revocation_covers_a_site_key_of_a_skipped_log(cluster, is_revoked_in_backup):
    if is_revoked_in_backup:
        cluster.run_command("site", "revoke", 4).expect_success()
    directory = cluster.get_output_path("")
    directory.mkdir()
    with lose_changes(cluster):
        cluster.run_command("site", "revoke", 4).expect_success()
        cluster.run_command("site", "add", 4, output_directory=directory).expect_success()
    leaked = copy_file(cluster, next(directory.glob("*.toml")))
    cluster.run_command("site", "revoke", 4).expect_success()
    cluster.run_command("site", "add", 4).expect_success()
    expect_refusal(cluster, leaked)


def test_incremental_exports_miss_no_record_around_a_skip(cluster, workload):
    cursors, exported = {"rounds": 0, "actions": 0}, {"rounds": [], "actions": []}

    def export_records():
        for kind, after in cursors.items():
            *records, summary = cluster.run_command("audit", kind, after=after).lines
            exported[kind] += records
            cursors[kind] = summary["after"]

    with lose_changes(cluster) as period:
        publish_rounds(cluster, workload.model_path, 4)
        export_records()
        publish_rounds(cluster, workload.model_path, 1)
    cluster.run_command("site", "revoke", 4).expect_success()
    publish_rounds(cluster, workload.model_path, 1)
    export_records()
    period.recover_with_current_nodes()
    cluster.wait_until_healthy()
    export_records()

    for kind, key in [("rounds", "round"), ("actions", "entry")]:
        known = [record[key] for record in exported[kind]]
        assert [
            line for line in cluster.run_command("audit", kind).lines[:-1] if line[key] not in known
        ] == []
    assert cursors["rounds"] == exported["rounds"][-1]["round"]


def test_export_gets_the_actions_of_a_restored_diverged_log(cluster, workload):
    period = LostPeriod(cluster)
    cluster.run_command("site", "revoke", 4).expect_success()
    later_snapshots = save_coordinators(cluster)
    period.restore_without_current_nodes()
    cluster.run_command("model", "publish", workload.model_path).expect_success()
    *exported, summary = cluster.run_command("audit", "actions").lines
    restore_coordinators(cluster, later_snapshots)
    period.recover_with_current_nodes()
    exported += cluster.run_command("audit", "actions", after=summary["after"]).lines[:-1]
    for actions in (exported, cluster.run_command("audit", "actions").lines[:-1]):
        assert [action["action"] for action in actions].count("revoke_site") == 1


def test_no_other_aggregator_is_removed_while_some_are_skipped(cluster):
    with lose_changes(cluster) as period:
        cluster.run_command("site", "revoke", 4).expect_success()
    node = period.stale_nodes[0]
    cluster.run_command("node", "remove", node).expect_error(EXIT_REFUSED, "--skip-silent")
    period.recover_with_current_nodes()
    cluster.wait_until_healthy()
    cluster.run_command("node", "remove", node).expect_success()


def test_merge_drains_the_removed_holders_of_a_round_that_both_logs_keep(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2, slices=1)
    round_number = workload.run_round(cluster)
    for _ in range(3):
        cluster.run_command("node", "add", cluster.directory).expect_success()
    period = LostPeriod(cluster)
    cluster.start_nodes(*period.stale_nodes)
    for node in period.stale_nodes:
        cluster.run_command("node", "drain", node, "--wait").expect_success()
        cluster.kill_nodes(node)
    for node in period.stale_nodes:
        wait_until(
            lambda node=node: cluster.run_command("node", "remove", node),
            f"removal of {node}",
            lambda result: result.exit_code == 0,
        )
    period.restore_without_current_nodes()
    for node in period.current_nodes:
        for path in cluster.get_data_directory(node).glob("sums/*"):
            path.unlink()
    workload.check_output(cluster.fetch_round(round_number))
    period.recover_with_current_nodes()
    workload.check_output(cluster.fetch_round(round_number))


def test_merge_that_drains_every_aggregator_keeps_the_slices(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=4, slices=1)
    period = LostPeriod(cluster)
    for node in period.stale_nodes:
        cluster.run_command("node", "drain", node).expect_success()
    cluster.run_command("model", "publish", workload.model_path, slices=3).expect_success()
    period.restore_without_current_nodes()
    for node in period.current_nodes:
        cluster.run_command("node", "drain", node).expect_success()
    period.recover_with_current_nodes()
    assert sum(node["slice_count"] for node in cluster.get_status()["nodes"]) == 3
    for _ in range(2):
        cluster.run_command("node", "add", cluster.directory).expect_success()
    workload.check_output(cluster.fetch_round(workload.run_round(cluster)))
    assert all(map(cluster.get_pid, cluster.list_nodes("coordinator")))


def test_drain_names_the_skipped_aggregators_as_its_reason_to_wait(cluster):
    with lose_changes(cluster) as period:
        cluster.run_command("site", "revoke", 4).expect_success()
    node = period.stale_nodes[0]
    drain = cluster.start_command("node", "drain", node, "--wait")
    wait_until(drain.get_lines, "warning")
    period.recover_with_current_nodes()
    assert "--skip-silent" in drain.wait_for_exit().lines[0]["warning"]


def test_rollback_that_a_lost_commit_replaces_is_reported_as_aborted(start_cluster, workload):
    """With third copies, the two stale aggregators would have every slice of the target."""
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=4, slices=16, copies=2)
    target = workload.run_round(cluster)
    cluster.wait_until_healthy()
    period = LostPeriod(cluster)
    assert workload.run_round(cluster) == 2
    period.restore_without_current_nodes(restore_block_snapshots, "--trust-disks")
    # Some slices of `target` are only on the skipped aggregators, so the rollback waits.
    rollback = cluster.start_command("model", "rollback", target)
    wait_until(lambda: cluster.get_status()["live_round"], "opening of the rollback")
    period.recover_with_current_nodes()
    rollback.wait_for_exit().expect_error(EXIT_ABORTED, "another round")
    workload.check_output(cluster.fetch_round(2))


def test_aggregator_that_both_lost_logs_removed_stays_removed(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=5)
    first_snapshots = save_coordinators(cluster)
    cluster.run_command("node", "remove", "aggregator-4").expect_success()
    cluster.kill_nodes("aggregator-4")
    period = LostPeriod(cluster)
    period.current_nodes = ["aggregator-2", "aggregator-3"]
    workload.run_round(cluster)
    period.restore_without_current_nodes()
    workload.run_round(cluster)
    restore_coordinators(cluster, first_snapshots)
    period.recover_with_current_nodes()
    assert "aggregator-4" not in [node["name"] for node in cluster.get_status()["nodes"]]


def test_merge_keeps_an_archive_stopped(create_cluster, workload):  # noqa: F811
    cluster = create_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=4)
    url = f"s3://{BUCKET}/stopped-in-lost-log"
    start_follower(cluster, url).kill()
    with lose_changes(cluster) as period:
        cluster.run_command("archive", url, "--stop").expect_success()
    cluster.run_command("site", "revoke", 4).expect_success()
    period.recover_with_current_nodes()
    assert cluster.get_status()["archives"] == []
