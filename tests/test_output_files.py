"""What `fetch` and `backup` leave of the files that an earlier command wrote."""

import fcntl
import json

import pytest

from tests.support.command import EXIT_REFUSED, wait_until
from tests.support.models import INDEX_NAME
from tests.test_backup import create_backup, publish_rounds, restore_backup


@pytest.fixture
def cluster(start_cluster, workload):
    return start_cluster(workload.model_path, workload.sites, aggregators=2, coordinators=1)


def test_no_two_fetched_rounds_share_a_shard_name(cluster, workload, tmp_path):
    used_names = set()
    for site in (1, 2, 3, 1, 2):
        publish_rounds(cluster, workload.paths[site], 1)
        cluster.run_command("fetch", tmp_path / "checkpoint").expect_success()
        names = set(json.loads((tmp_path / "checkpoint" / INDEX_NAME).read_text())["weight_map"].values())
        assert names == {path.name for path in tmp_path.glob("checkpoint/model-?????-of-?????.safetensors")}
        assert not names & used_names
        used_names |= names


def test_repeated_fetch_of_a_deleted_round_removes_the_staged_files(cluster, workload, tmp_path):
    publish_rounds(cluster, workload.model_path, 2)
    output, staging_directory = tmp_path / "round.npy", tmp_path / ".round.npy.partial"
    fetch = cluster.start_command("fetch", output, round=1, max_rate="10kB/s")
    wait_until((staging_directory / "data/output").exists, "staged file")
    fetch.kill()
    cluster.run_command("round", "delete", 1).expect_success()
    with (staging_directory / "progress").open() as progress_file:
        fcntl.flock(progress_file, fcntl.LOCK_EX)
        cluster.run_command("fetch", output, round=1).expect_error(EXIT_REFUSED, "deleted")
        assert (staging_directory / "data/output").exists()
    cluster.run_command("fetch", output, round=1).expect_error(EXIT_REFUSED, "deleted")
    assert not staging_directory.exists()


def test_backup_replaces_the_target_of_a_link(cluster, workload, tmp_path):
    target, link = create_backup(cluster), tmp_path / "current.backup"
    link.symlink_to(target)
    publish_rounds(cluster, workload.model_path, 1)
    assert cluster.run_command("backup", "create", link).expect_success()["bytes"] == target.stat().st_size
    assert link.is_symlink()


def test_repeated_restore_keeps_the_state_that_the_first_one_replaced(cluster):
    node, backup_path = "coordinator-0", create_backup(cluster)
    cluster.kill_nodes(node)
    directory = cluster.get_data_directory(node)
    (directory / "raft/original").touch()
    for _ in range(3):
        restore_backup(cluster, backup_path, node, "--replace").expect_success()
    assert [path.parent.name for path in directory.glob("*/original")] == ["raft.discarded.1"]
