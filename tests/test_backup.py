"""`backup create` and `backup restore`."""

import os
import shutil
import signal
import subprocess

import psutil
import pytest

from tests.support.command import EXIT_REFUSED, EXIT_UNAVAILABLE, EXIT_USAGE, run_shardfold, wait_until
from tests.support.recovery import (
    recover_after_all_reports,
    restore_coordinators,
    save_coordinators,
    wait_for_silent_aggregators,
    wait_for_stored_actions,
    wait_for_stored_heads,
    wait_for_warning,
)

STOP_AT_BACKUP_HEADER_SOURCE = """
#include <signal.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int descriptor, const void *bytes, size_t count) {
    if (count == 16 && !memcmp(bytes, "shardfold b", 11)) raise(SIGSTOP);
    return syscall(SYS_write, descriptor, bytes, count);
}
"""


def create_backup(cluster):
    path = cluster.get_output_path(".backup")
    assert cluster.run_command("backup", "create", path).expect_success()["bytes"] == path.stat().st_size
    return path


def restore_backup(cluster, path, node, *arguments):
    config_path = cluster.directory / "nodes" / node / "config.toml"
    return run_shardfold("backup", "restore", path, "--config", config_path, *arguments)


def publish_rounds(cluster, path, count):
    for _ in range(count):
        cluster.run_command("model", "publish", path).expect_success()


def test_restore_recovers_what_followed_the_backup(start_cluster, workload):
    # With this many slices, the coordinators keep only the last 4 to 8 rounds in memory.
    cluster = start_cluster(workload.model_path, [1, 2, 3, 9], aggregators=2, slices=256)
    publish_rounds(cluster, workload.paths[1], 9)
    backup_path = create_backup(cluster)
    assert b"PRIVATE KEY" not in backup_path.read_bytes()
    cluster.run_command("site", "add", 4).expect_success()
    cluster.run_command("site", "revoke", 9).expect_success()
    cluster.run_command("settings", "set", keep_rounds=50).expect_success()
    cluster.run_command("node", "add", cluster.directory).expect_success()
    assert workload.run_round(cluster) == 10
    publish_rounds(cluster, workload.paths[2], 8)
    expected_rounds = cluster.run_command("round", "list").expect_success()

    coordinators = cluster.list_nodes("coordinator")
    cluster.kill_nodes(*cluster.list_nodes())
    for node in coordinators:
        cluster.wipe_disk(node)
        assert restore_backup(cluster, backup_path, node).expect_success()["latest_committed_round"] == 9
    assert "shardfold recover" in run_shardfold("local", "start", cluster.directory).last_line["message"]
    assert recover_after_all_reports(cluster)["latest_committed_round"] == 18

    assert cluster.run_command("round", "list").expect_success() == expected_rounds
    assert cluster.run_command("settings", "show").expect_success()["keep_rounds"] == 50
    cluster.run_command("round", "list", site=9).expect_error(EXIT_REFUSED, "revoked")
    workload.check_output(cluster.fetch_round(10, site=4))
    for round_number, site in [(1, 1), (18, 2)]:
        assert cluster.fetch_round(round_number, ".f32").read_bytes() == workload.vectors[site].tobytes()
    assert workload.run_round(cluster) == 19
    cluster.wait_until_healthy()
    assert len(cluster.get_status()["nodes"]) == 6


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("has_data_directory", [True, False])
def test_restore_by_root_gives_its_files_to_the_service_user(start_cluster, workload, has_data_directory):
    cluster = start_cluster(workload.model_path, [1], coordinators=1, aggregators=2)
    backup_path, (node,), service_user = create_backup(cluster), cluster.list_nodes("coordinator"), 65534
    cluster.wipe_disk(node)
    directory = cluster.get_data_directory(node)
    os.chown(directory if has_data_directory else directory.parent, service_user, -1)
    if not has_data_directory:
        shutil.rmtree(directory)
    restore_backup(cluster, backup_path, node).expect_success()
    assert any(directory.glob("raft/*"))
    assert {path.stat().st_uid for path in [directory, *directory.rglob("*")]} == {service_user}


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_restore_by_root_needs_no_right_to_change_owners(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1], coordinators=1, aggregators=2)
    backup_path, (node,) = create_backup(cluster), cluster.list_nodes("coordinator")
    cluster.wipe_disk(node)
    os.chown(directory := cluster.get_data_directory(node), 65534, -1)
    command = [
        cluster.binary,
        "backup",
        "restore",
        backup_path,
        "--config",
        directory.with_name("config.toml"),
    ]
    subprocess.run(["setpriv", "--bounding-set=-chown", "--inh-caps=-chown", *command], check=True)
    assert any(directory.glob("raft/*"))


def test_backup_does_not_replace_a_pipe(cluster):
    os.mkfifo(path := cluster.get_output_path(".backup"))
    cluster.run_command("backup", "create", path).expect_error(EXIT_USAGE, "not a regular file")
    assert path.is_fifo()


def test_backup_that_spans_a_restore_fails_and_keeps_the_earlier_file(start_cluster, workload, tmp_path):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    snapshots, path = save_coordinators(cluster), create_backup(cluster)
    content = path.read_bytes()
    cluster.run_command("site", "revoke", 4).expect_success()
    library_path = tmp_path / "preload.so"
    command = ["cc", "-shared", "-fPIC", "-o", library_path, "-x", "c", "-"]
    subprocess.run(command, input=STOP_AT_BACKUP_HEADER_SOURCE, text=True, check=True)
    cluster.environment["LD_PRELOAD"] = str(library_path)
    backup = cluster.start_command("backup", "create", path)
    del cluster.environment["LD_PRELOAD"]
    process = psutil.Process(backup.child.pid)
    wait_until(lambda: process.status() == psutil.STATUS_STOPPED, "pause after the first record")
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    process.resume()
    backup.wait_for_exit().expect_error(EXIT_UNAVAILABLE, "during the backup")
    assert path.read_bytes() == content


def test_coordinator_that_was_not_restored_joins_the_restored_ones(cluster, workload):
    backup_path = create_backup(cluster)
    workload.run_round(cluster)
    survivor = cluster.get_leader()
    restored = sorted(set(cluster.list_nodes("coordinator")) - {survivor})
    cluster.kill_nodes(*restored)
    for node in restored:
        restore_backup(cluster, backup_path, node, "--replace").expect_success()
    cluster.start_nodes(*restored)
    wait_for_warning(cluster, "suspended")
    cluster.run_command("recover").expect_success()
    cluster.wait_until_healthy()
    cluster.kill_nodes(restored[0])
    workload.check_output(cluster.fetch_round(1))


def test_one_restored_coordinator_rejoins_a_running_cluster(cluster, workload):
    backup_path = create_backup(cluster)
    workload.run_round(cluster)
    cluster.kill_nodes("coordinator-0")
    restore_backup(cluster, backup_path, "coordinator-0", "--replace").expect_success()
    cluster.start_nodes("coordinator-0")
    cluster.wait_until_healthy()
    assert workload.run_round(cluster) == 2


def test_intact_majority_elects_a_leader_beside_one_restored_coordinator(cluster, workload):
    backup_path, coordinators = create_backup(cluster), cluster.list_nodes("coordinator")
    workload.run_round(cluster)
    cluster.kill_nodes(*coordinators)
    restore_backup(cluster, backup_path, coordinators[0], "--replace").expect_success()
    cluster.start_nodes(*coordinators)
    workload.check_output(cluster.fetch_round(1))
    cluster.wait_until_healthy()
    assert workload.run_round(cluster) == 2


def test_refused_restore_changes_nothing(start_cluster, cluster, workload):
    node, backup_path = "coordinator-0", create_backup(cluster)
    cluster.run_command("backup", "create", backup_path, site=1).expect_error(EXIT_REFUSED)
    assert list(backup_path.parent.iterdir()) == [backup_path]
    restore_backup(cluster, backup_path, node).expect_error(EXIT_USAGE, "--replace")
    restore_backup(cluster, backup_path, node, "--replace").expect_error(EXIT_USAGE, f"stop {node}")

    cluster.kill_nodes(node)
    content, paths = backup_path.read_bytes(), set(cluster.get_data_directory(node).rglob("*"))
    other_cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    middle = len(content) // 2
    for damaged, cause in [
        (content[:-1], "truncated"),
        (content[:middle] + bytes([content[middle] ^ 1]) + content[middle + 1 :], "checksum"),
        (workload.model_path.read_bytes(), "not from"),
        (create_backup(other_cluster).read_bytes(), "another CA"),
    ]:
        backup_path.write_bytes(damaged)
        restore_backup(cluster, backup_path, node, "--replace").expect_error(EXIT_USAGE, cause)
    assert set(cluster.get_data_directory(node).rglob("*")) == paths


def test_restore_keeps_the_records_of_deleted_rounds_and_of_actions(cluster, workload):
    workload.run_round(cluster)
    backup_path = create_backup(cluster)
    cluster.run_command("round", "abort", cluster.open_round()).expect_success()
    for _ in range(2):
        workload.run_round(cluster)
    cluster.run_command("round", "delete", 3).expect_success()
    cluster.run_command("site", "add", "100-400").expect_success()
    rounds, actions = (cluster.run_command("audit", kind).lines[:-1] for kind in ("rounds", "actions"))

    def restore_and_recover(*deleted_patterns):
        cluster.kill_nodes(*cluster.list_nodes())
        for pattern in deleted_patterns:
            for path in cluster.directory.glob(f"nodes/*/data/metadata/{pattern}"):
                path.unlink()
        for node in cluster.list_nodes("coordinator"):
            restore_backup(cluster, backup_path, node, "--replace").expect_success()
        cluster.spawn_nodes(cluster.list_nodes())
        return recover_after_all_reports(cluster)

    wait_for_stored_actions(cluster, "aggregator-0")
    recovered = restore_and_recover()
    assert (recovered["missing_rounds"], recovered["action_gaps_at_ms"]) == ([], [])
    assert cluster.run_command("audit", "rounds").lines[:-1] == rounds
    assert cluster.run_command("audit", "actions").lines[:-2] == actions
    later_actions = cluster.run_command("audit", "actions", after=actions[-1]["version"]).lines[:-1]
    assert [action["action"] for action in later_actions] == ["recover"]
    receipt_path = cluster.get_output_path(".json")
    cluster.run_command("receipt", "get", 3, receipt_path, site=1).expect_success()
    cluster.run_command("receipt", "verify", receipt_path, update=workload.paths[1]).expect_success()

    recovered = restore_and_recover("round-3", "actions-1")
    assert recovered["missing_rounds"] == [[3, 3]] and len(recovered["action_gaps_at_ms"]) == 1
    assert cluster.run_command("audit", "rounds").last_line["missing_rounds"] == [[3, 3]]


def test_replaced_disks_are_healthy_only_with_the_records_of_the_kept_rounds(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2, slices=2)
    backup_path = create_backup(cluster)
    publish_rounds(cluster, workload.model_path, 60)
    for node in cluster.list_nodes("aggregator"):
        cluster.wipe_disk(node)
        cluster.start_nodes(node)
        cluster.wait_until_healthy()
    cluster.kill_nodes("coordinator-0", "aggregator-0")
    restore_backup(cluster, backup_path, "coordinator-0", "--replace").expect_success()
    cluster.start_nodes("coordinator-0")
    assert recover_after_all_reports(cluster, "--skip-silent")["missing_rounds"] == []


def test_restore_keeps_the_record_of_every_round_since_the_backup(start_cluster, workload):
    """With this `disk_limit`, an aggregator must store the records of only 2 deleted rounds."""
    cluster = start_cluster(workload.model_path, workload.sites, disk_limit="128MiB", aggregators=2)
    snapshots = save_coordinators(cluster)
    for _ in range(6):
        cluster.run_command("round", "delete", workload.run_round(cluster)).expect_success()
    restore_coordinators(cluster, snapshots)
    assert recover_after_all_reports(cluster)["missing_rounds"] == []


def test_recovery_does_not_commit_a_round_whose_record_precedes_its_head(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2)
    snapshots, aggregators = save_coordinators(cluster), cluster.list_nodes("aggregator")
    round_number = cluster.open_round()
    wait_for_stored_heads(cluster, aggregators, round_number, has_ended=False)
    paths = [cluster.get_data_directory(node) / "metadata/head" for node in aggregators]
    heads = {path: path.read_bytes() for path in paths}
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))
    cluster.kill_nodes(*cluster.list_nodes())
    # A power cut between the two writes leaves these files, and no client has learned of the commit.
    for path, head in heads.items():
        path.write_bytes(head)
    restore_coordinators(cluster, snapshots)
    cluster.spawn_nodes(aggregators)
    recover_after_all_reports(cluster)
    assert cluster.show_round(round_number)["state"] == "aborted"


@pytest.mark.parametrize("earlier_file", ["head", "configuration", "actions-0"])
def test_change_beyond_the_stored_head_has_both_its_effect_and_its_record_or_a_gap(
    start_cluster, workload, earlier_file
):
    cluster = start_cluster(workload.model_path, workload.sites, aggregators=2)
    snapshots, aggregators = save_coordinators(cluster), cluster.list_nodes("aggregator")
    directories = [cluster.get_data_directory(node) / "metadata" for node in aggregators]

    def revoke_site(site):
        cluster.run_command("site", "revoke", site).expect_success()
        for node in aggregators:
            wait_for_stored_actions(cluster, node)

    revoke_site(4)
    paths = [directory / name for directory in directories for name in ("head", earlier_file)]
    contents = {path: path.read_bytes() for path in paths}
    revoke_site(3)
    cluster.kill_nodes(*cluster.list_nodes())
    # Each part is read at another time, and a change can come between any two.
    for path, content in contents.items():
        path.write_bytes(content)
    restore_coordinators(cluster, snapshots)
    cluster.spawn_nodes(aggregators)
    has_gap = bool(recover_after_all_reports(cluster)["action_gaps_at_ms"])
    is_revoked = cluster.run_command("round", "list", site=3).exit_code == EXIT_REFUSED
    is_recorded = {"site": 3} in [
        line.get("parameters") for line in cluster.run_command("audit", "actions").lines
    ]
    assert (is_revoked, is_recorded, has_gap) == {
        "head": (True, True, False),
        "configuration": (False, False, False),
        "actions-0": (True, False, True),
    }[earlier_file]


def test_round_action_between_the_stored_head_and_configuration_has_no_record(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, aggregators=2)
    snapshots, aggregators = save_coordinators(cluster), cluster.list_nodes("aggregator")
    publish_rounds(cluster, workload.model_path, 2)

    def run_stored_command(*arguments):
        cluster.run_command(*arguments).expect_success()
        for node in aggregators:
            wait_for_stored_actions(cluster, node)

    run_stored_command("round", "pin", 1)
    paths = [cluster.get_data_directory(node) / "metadata/head" for node in aggregators]
    heads = {path: path.read_bytes() for path in paths}
    run_stored_command("round", "pin", 2)
    run_stored_command("site", "revoke", 4)
    cluster.kill_nodes(*cluster.list_nodes())
    # Both changes came between the reads of the head and of the configuration.
    for path, head in heads.items():
        path.write_bytes(head)
    restore_coordinators(cluster, snapshots)
    cluster.spawn_nodes(aggregators)
    assert recover_after_all_reports(cluster)["action_gaps_at_ms"] == []
    parameters = [line.get("parameters") for line in cluster.run_command("audit", "actions").lines]
    assert {"site": 4} in parameters
    for number, is_pinned in [(1, True), (2, False)]:
        assert cluster.show_round(number)["is_pinned"] == is_pinned
        assert ({"round": number, "change": "Pin"} in parameters) == is_pinned


def test_concurrent_recoveries_begin_one_timeline(cluster, workload):
    snapshots = save_coordinators(cluster)
    workload.run_round(cluster)
    cluster.kill_nodes("aggregator-0")
    restore_coordinators(cluster, snapshots)
    wait_for_silent_aggregators(cluster, ["aggregator-0"])
    for command in [cluster.start_command("recover", "--skip-silent") for _ in range(12)]:
        command.wait_for_exit().expect_success()
    actions = [line.get("action") for line in cluster.run_command("audit", "actions").lines]
    assert [action for action in actions if action in ("recover", "begin")] == ["recover"]


def test_restore_keeps_old_records_after_every_aggregator_was_replaced(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, disk_limit="128MiB", aggregators=2)
    snapshots = save_coordinators(cluster)
    for _ in range(6):
        cluster.run_command("round", "delete", workload.run_round(cluster)).expect_success()
    for node in cluster.list_nodes("aggregator"):
        cluster.wipe_disk(node)
        cluster.start_nodes(node)
        wait_until((cluster.get_data_directory(node) / "metadata/round-1").exists, "oldest record")
    restore_coordinators(cluster, snapshots)
    assert recover_after_all_reports(cluster)["missing_rounds"] == []


def test_last_aggregator_with_the_old_records_is_removed_once_another_has_them(start_cluster, workload):
    options = {"disk_limit": "128MiB", "coordinators": 1, "aggregators": 2, "slices": 2, "keep_rounds": 1}
    cluster = start_cluster(workload.model_path, workload.sites, **options)
    snapshots, replaced_nodes = save_coordinators(cluster), cluster.list_nodes("aggregator")
    publish_rounds(cluster, workload.model_path, 60)
    for _ in replaced_nodes:
        cluster.run_command("node", "add", cluster.directory).expect_success()
    for node in replaced_nodes:
        cluster.run_command("node", "drain", node, "--wait").expect_success()
        cluster.run_command(
            "node", "remove", node, leader_timeout="120s", timeout_seconds=150
        ).expect_success()
    cluster.kill_nodes(*replaced_nodes)
    restore_coordinators(cluster, snapshots)
    assert recover_after_all_reports(cluster)["missing_rounds"] == []


@pytest.mark.parametrize("survivor_state", ["stopped", "paused"])
def test_coordinator_that_missed_a_second_restore_does_not_keep_its_state(
    start_cluster, workload, survivor_state
):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=5, aggregators=2)
    backup_path, coordinators = create_backup(cluster), cluster.list_nodes("coordinator")
    workload.run_round(cluster)

    def restore_and_recover(nodes):
        cluster.kill_nodes(*nodes)
        for node in nodes:
            restore_backup(cluster, backup_path, node, "--replace").expect_success()
        cluster.start_nodes(*nodes)
        recover_after_all_reports(cluster)

    def read_state():
        return [
            cluster.run_command(*arguments).lines
            for arguments in [("settings", "show"), ("audit", "actions")]
        ]

    restore_and_recover(coordinators)
    for count in range(10, 20):
        cluster.run_command("settings", "set", keep_rounds=count).expect_success()
    create_backup(cluster)
    survivor = cluster.get_leader()
    restored = [node for node in coordinators if node != survivor]
    cluster.signal_node(survivor, signal.SIGKILL if survivor_state == "stopped" else signal.SIGSTOP)
    restore_and_recover(restored)
    cluster.run_command("settings", "set", keep_rounds=50).expect_success()
    publish_rounds(cluster, workload.model_path, 5)
    expected_settings, expected_actions = read_state()
    cluster.signal_node(survivor, signal.SIGCONT)
    cluster.start_nodes(survivor)
    for node in restored:
        cluster.wait_until_healthy()
        cluster.run_command("node", "remove", node).expect_success()
    settings, actions = read_state()
    assert settings == expected_settings
    assert [action for action in actions[:-1] if action["action"] != "remove_node"] == expected_actions[:-1]
