"""What `fetch` and `backup` leave of the files that an earlier command wrote."""

import fcntl
import json

import numpy as np
import pytest
from safetensors.numpy import load_file

from tests.support.command import EXIT_REFUSED, FAILPOINTS_BINARY, wait_until
from tests.support.models import INDEX_NAME, generate_model, load_checkpoint, save_models
from tests.support.reference import assert_same_tensors, generate_vector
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


def test_fetch_of_a_deleted_round_keeps_the_staged_files_of_another(cluster, workload, tmp_path):
    publish_rounds(cluster, workload.model_path, 2)
    output, staged_path = tmp_path / "round.npy", tmp_path / ".round.npy.partial/data/output"
    fetch = cluster.start_command("fetch", output, round=2, max_rate="10kB/s")
    wait_until(staged_path.exists, "staged file")
    fetch.kill()
    cluster.run_command("round", "delete", 1).expect_success()
    cluster.run_command("fetch", output, round=1).expect_error(EXIT_REFUSED, "deleted")
    assert staged_path.exists()
    cluster.run_command("fetch", output, round=2).expect_success()
    np.testing.assert_array_equal(np.load(output), np.load(workload.model_path))


def test_checkpoint_of_several_shards_is_written_resumed_replaced_and_submitted(start_cluster, tmp_path):
    models = {
        seed: generate_model(seed)
        | {f"block.{index}": generate_vector([seed, 9, index], 9_001 * index) for index in range(1, 7)}
        for seed in (1, 2)
    }
    for model in models.values():
        model["block.3"] = models[1]["block.3"]
    paths, directory = save_models(tmp_path, models), tmp_path / "checkpoint"
    cluster = start_cluster(paths[1], [1], binary=FAILPOINTS_BINARY, aggregators=2, coordinators=1)
    cluster.environment["FAILPOINTS"] = "client-max-shard-bytes=return(150000)"

    def check_checkpoint(expected):
        """Returns the names of the shards."""
        assert_same_tensors(load_checkpoint(directory), expected)
        names = set(json.loads((directory / INDEX_NAME).read_text())["weight_map"].values())
        assert names == {path.name for path in directory.glob("*.safetensors")}
        shards = [load_file(directory / name) for name in names]
        assert len(shards) > 4 and sum(map(len, shards)) == len(expected)
        for shard in shards:
            assert len(shard) == 1 or sum(tensor.nbytes for tensor in shard.values()) <= 150_000
        return names

    cluster.run_command("model", "publish", paths[1], freeze="block.3").expect_success()
    cluster.run_command("fetch", directory).expect_success()
    first_names = check_checkpoint(models[1])
    assert f"model-00001-of-{len(first_names):05}.safetensors" in first_names
    (directory / "config.json").write_text("{}")
    cluster.run_command("model", "publish", paths[2]).expect_success()
    fetch = cluster.start_command("fetch", directory, max_rate="50kB/s")
    progress_path = directory / ".shardfold.partial/progress"
    wait_until(lambda: progress_path.exists() and progress_path.read_text().count("\n") > 4, "staged slices")
    fetch.kill()
    assert check_checkpoint(models[1]) == first_names
    cluster.run_command("fetch", directory).expect_success()
    second_names = check_checkpoint(models[2])
    assert not first_names & second_names
    assert {path.name for path in directory.iterdir()} == {*second_names, INDEX_NAME, "config.json"}
    round_number = cluster.run_round({1: directory}, min_sites=1)
    cluster.run_command("verify", round_number, f"--update=1={paths[2]}").expect_success()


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
