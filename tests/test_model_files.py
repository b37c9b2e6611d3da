"""`model publish --files`: the configuration and the tokenizer that `fetch DIR` writes beside the tensors."""
# ruff: noqa: F811

import json
import os
import random

import pytest
from safetensors.numpy import load_file

from tests.support.command import EXIT_REFUSED, EXIT_USAGE, Process, wait_until
from tests.support.object_store import BUCKET
from tests.support.recovery import recover_after_all_reports
from tests.support.reference import assert_same_tensors
from tests.support.releases import get_release_binary
from tests.test_archive import create_cluster, store  # noqa: F401
from tests.test_backup import create_backup, restore_backup
from tests.test_model_changes import (  # noqa: F401
    SITES,
    WEIGHTS,
    check_round,
    compute_mean,
    publish_model,
    save_updates,
    verify_round,
)
from tests.test_read_access import restrict_reads

FILES = {
    "config.json": b'{"model_type": "first"}',
    "merges.txt": b"",
    "tokenizer.json": random.Random(0).randbytes(700_001),
}
OTHER_FILES = {"config.json": b'{"model_type": "second"}', "vocab.txt": b"a\nb\n"}


def write_files(directory, files):
    for name, content in files.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_bytes(content)
    return directory


def read_files(directory):
    paths = {str(path.relative_to(directory)): path for path in directory.rglob("*") if path.is_file()}
    return {name: path.read_bytes() for name, path in paths.items() if not name.startswith((".", "model"))}


def fetch_files(cluster, round_number=None, site=1, **options):
    directory = cluster.get_output_path("")
    result = cluster.run_command("fetch", directory, site=site, round=round_number, **options)
    assert result.expect_success()["files"] == sorted(read_files(directory))
    return read_files(directory)


@pytest.fixture
def paths(save_updates):
    return save_updates(1, backbone=30_000, head=5001)


@pytest.fixture
def cluster(start_cluster, paths, tmp_path):
    """Round 1 has `FILES`."""
    cluster = start_cluster(paths[1], [*SITES, 3], coordinators=1, aggregators=3)
    directory = write_files(tmp_path / "first", FILES | {"train.py": b"", "trainer_state.json": b"{}"})
    publish_model(cluster, paths[1], "--files", directory)
    return cluster


def test_files_follow_rounds_rollbacks_and_model_changes(cluster, paths, save_updates, tmp_path):
    verify_round(cluster, 1, {0: paths[1]})
    averaged = cluster.run_round(paths, WEIGHTS)
    directory = tmp_path / "output"
    cluster.run_command("fetch", directory, site=2).expect_success()
    assert read_files(directory) == FILES
    assert_same_tensors(load_file(next(directory.glob("*.safetensors"))), compute_mean(paths))
    check_round(cluster, averaged, compute_mean(paths))

    # Neither publish changes the model, so an earlier round stays a valid target.
    publish_model(cluster, paths[2])
    publish_model(cluster, paths[2], "--files", *(tmp_path / "first" / name for name in FILES))
    rollback = cluster.run_command("model", "rollback", averaged).expect_success()["round"]
    larger_path, adapters = save_updates(2, backbone=40_000, head=7)[1], save_updates(3, head=7)
    frozen = publish_model(cluster, larger_path, "--freeze", "backbone", "--slices", 2, "--keep-files")
    verify_round(cluster, frozen, {0: larger_path})
    adapted = cluster.run_round(adapters, WEIGHTS)
    check_round(cluster, adapted, load_file(larger_path) | compute_mean(adapters))
    assert fetch_files(cluster, adapted, skip_frozen=True) == FILES

    other_directory = write_files(tmp_path / "second", OTHER_FILES)
    incomplete = cluster.run_command("model", "publish", adapters[1], "--files", other_directory)
    incomplete.expect_error(EXIT_USAGE, "backbone")
    replaced = publish_model(cluster, larger_path, "--files", other_directory)
    removed = publish_model(cluster, larger_path, "--no-files")
    expected = dict.fromkeys([1, rollback, frozen], FILES) | {replaced: OTHER_FILES, removed: {}}
    assert {number: fetch_files(cluster, number) for number in expected} == expected
    cluster.run_command("fetch", tmp_path / "none", files="only").expect_error(EXIT_REFUSED, "has no files")


def test_fetch_keeps_the_files_that_the_site_has_saved_or_changed(cluster, paths, tmp_path):
    def fetch_report(**options):
        result = cluster.run_command("fetch", directory, site=1, **options).expect_success()
        return result["files"], result["kept_files"]

    own_files = {"config.json": b"{}", "notes.txt": b"own"}
    directory, outside = write_files(tmp_path / "site", own_files), tmp_path / "outside.txt"
    (directory / "vocab.txt").symlink_to(outside)
    outside.write_bytes(b"linked")
    own_files["vocab.txt"] = b"linked"
    assert fetch_report(files="skip") == ([], []) and read_files(directory) == own_files
    assert fetch_report() == (["merges.txt", "tokenizer.json"], ["config.json"])
    assert read_files(directory) == FILES | own_files

    (directory / "merges.txt").write_bytes(b"edited")
    publish_model(cluster, paths[2], "--files", write_files(tmp_path / "second", OTHER_FILES))
    cluster.run_command("fetch", directory, site=1).expect_error(EXIT_USAGE, "site's own")
    cluster.run_command("fetch", directory, site=1, files="overwrite").expect_error(EXIT_USAGE, "merges.txt")
    assert read_files(directory) == FILES | own_files | {"merges.txt": b"edited"}
    (directory / "merges.txt").unlink()
    assert fetch_report(files="overwrite") == (["config.json", "vocab.txt"], [])
    assert read_files(directory) == own_files | OTHER_FILES and outside.read_bytes() == b"linked"
    (directory / "merges.txt").write_bytes(b"edited")
    assert fetch_report(round=1) == (["config.json", "tokenizer.json"], ["merges.txt"])
    assert read_files(directory) == FILES | {"notes.txt": b"own", "merges.txt": b"edited"}
    (directory / ".shardfold.kept").unlink()

    # Only the record says that a file is not the site's own, and it can name nothing outside the directory.
    record = json.loads((directory / ".shardfold.files").read_text())
    (tmp_path / "config.json").write_bytes(FILES["config.json"])
    (directory / ".shardfold.files").write_text(json.dumps([["../config.json", dict(record)["config.json"]]]))
    assert fetch_report() == (["vocab.txt"], ["config.json"])
    assert (tmp_path / "config.json").exists() and (directory / "tokenizer.json").exists()


def test_only_a_directory_gets_files_and_can_get_them_alone(cluster, tmp_path):
    output_path = cluster.fetch_round(1, ".safetensors", site=1)
    assert list(output_path.parent.iterdir()) == [output_path]
    cluster.run_command("fetch", tmp_path / "alone", files="only", site=1).expect_success()
    assert {path.name for path in (tmp_path / "alone").iterdir()} == {*FILES, ".shardfold.files"}


def test_invalid_files_are_refused_before_a_round_opens(cluster, paths, tmp_path):
    names = ["run.py", ".env.txt", "a b.json", "x.safetensors.index.json", "Config.json"]
    directory = write_files(tmp_path / "invalid", dict.fromkeys([*names, "config.json"], b"{}"))
    many = write_files(tmp_path / "many", {f"{index}.txt": b"1" for index in range(65)})
    with (directory / "large.json").open("wb") as file:
        file.truncate((128 << 20) + 1)
    os.mkfifo(directory / "pipe.txt")
    for files, message in [
        (["run.py"], "code and weights"),
        ([".env.txt"], "must start with"),
        (["a b.json"], "must start with"),
        (["x.safetensors.index.json"], "index of weights"),
        (["config.json", "Config.json"], "two files have the name"),
        (["config.json", "../first/config.json"], "the same name"),
        (["absent.json"], "absent.json"),
        (["config.json", "pipe.txt"], "not a regular file"),
        (["large.json"], "128 MiB"),
        (["../first/merges.txt"], "0 bytes"),
        ([many], "no config.json"),
        (list(many.iterdir()), "at most 64"),
    ]:
        result = cluster.run_command("model", "publish", paths[1], "--files", *(directory / f for f in files))
        result.expect_error(EXIT_USAGE, message)
    assert cluster.run_command("round", "list").expect_success()["round"] == 1


def test_files_at_the_size_limit_fit_the_smallest_aggregators(start_cluster, paths, tmp_path):
    cluster = start_cluster(paths[1], SITES, coordinators=1, aggregators=2, memory_limit="64MB")
    files = {"config.json": b"{}", "tokenizer.json": random.Random(1).randbytes((128 << 20) - 2)}
    publish_model(cluster, paths[1], "--files", write_files(tmp_path / "large", files))
    is_equal = fetch_files(cluster, cluster.run_round(paths, WEIGHTS)) == files
    assert is_equal


def test_files_survive_retention_lost_disks_and_the_restore_of_an_older_backup(cluster, paths, tmp_path):
    backup_path = create_backup(cluster)
    published = publish_model(cluster, paths[2], "--files", write_files(tmp_path / "second", OTHER_FILES))
    cluster.run_command("settings", "set", keep_rounds=1).expect_success()
    cluster.run_round(paths, WEIGHTS)
    latest = cluster.run_round(paths, {1: 1, 2: 5}, allow_unchanged=True)
    wait_until(lambda: cluster.show_round(latest - 1)["is_deleted"], "retention")
    cluster.run_command("round", "delete", published).expect_error(EXIT_REFUSED, "files")
    cluster.kill_nodes("coordinator-0")
    restore_backup(cluster, backup_path, "coordinator-0", "--replace").expect_success()
    cluster.spawn_nodes(["coordinator-0"])
    recover_after_all_reports(cluster)
    for node in cluster.list_nodes("aggregator"):
        cluster.wait_until_healthy()
        cluster.wipe_disk(node)
        cluster.start_nodes(node)
    assert fetch_files(cluster, latest) == OTHER_FILES


def test_files_follow_read_access(cluster, paths, tmp_path):
    restrict_reads(cluster)
    round_number = cluster.run_round(paths, WEIGHTS)
    for options in [{"round": 1}, {"round": round_number}, {"files": "only"}]:
        refused = cluster.run_command("fetch", tmp_path / "refused", site=3, **options)
        refused.expect_error(EXIT_REFUSED, "read_access")
    assert not (tmp_path / "refused").exists()
    assert fetch_files(cluster, round_number) == FILES


def test_archive_restores_the_files_in_another_cluster(create_cluster, paths, store, tmp_path):
    first, second = (create_cluster(paths[1], SITES, coordinators=1, slices=count) for count in (3, 5))
    publish_model(first, paths[1], "--files", write_files(tmp_path / "first", FILES))
    base = first.run_round(paths, WEIGHTS, base=1, optimizer="sgd")
    url = f"s3://{BUCKET}/{tmp_path.name}.safetensors"
    for is_written in (True, False):
        archived = first.run_command("archive", url, round=base).expect_success()
        assert archived["written"] == is_written
    assert archived["files_url"] == f"s3://{BUCKET}/{tmp_path.name}.files.safetensors"
    (tmp_path / "stored.safetensors").write_bytes(store.read_object(f"{tmp_path.name}.files.safetensors"))
    assert {
        name: data.tobytes() for name, data in load_file(tmp_path / "stored.safetensors").items()
    } == FILES
    restored = publish_model(second, url)
    assert fetch_files(second, restored) == FILES
    check_round(second, restored, load_file(first.fetch_round(base, ".safetensors")))

    removed = publish_model(second, url, "--no-files")
    second.run_command("archive", url, round=removed).expect_error(EXIT_REFUSED, "--overwrite")
    second.run_command("archive", url, round=removed, overwrite=True).expect_success()
    assert store.read_object(f"{tmp_path.name}.files.safetensors") is None


def test_previous_release_reads_the_tensors_and_cannot_remove_the_files(cluster, paths, tmp_path):
    def run_previous(*arguments):
        binary = get_release_binary("0.6.0")
        return Process([binary, *arguments, "--profile", cluster.get_profile(), "--json"], {}).wait_for_exit()

    output_path = tmp_path / "output.safetensors"
    results = {1: load_file(paths[1]), cluster.run_round(paths, WEIGHTS): compute_mean(paths)}
    for number, expected in results.items():
        run_previous("fetch", output_path, "--round", number).expect_success()
        assert_same_tensors(load_file(output_path), expected)
    run_previous("model", "publish", paths[2], "--slices", 3).expect_error(EXIT_REFUSED, "remove the model's")
    run_previous("model", "publish", paths[2]).expect_success()
    assert fetch_files(cluster) == FILES


def test_publishing_equal_files_replaces_lost_ones(cluster, paths, tmp_path):
    aggregators = cluster.list_nodes("aggregator")
    for node in aggregators:
        cluster.wipe_disk(node)
    cluster.start_nodes(*aggregators)
    averaged = cluster.run_round(paths, WEIGHTS)
    check_round(cluster, averaged, compute_mean(paths))
    assert fetch_files(cluster, averaged, files="skip") == {}
    failures = [
        (cluster.start_command("fetch", tmp_path / "lost", site=1), "--files skip"),
        (cluster.start_command("model", "publish", paths[1], slices=2), "--files or --no-files"),
    ]
    for process, advice in failures:
        assert advice in process.wait_for_exit().last_line["message"]
    assert not (tmp_path / "lost").exists()
    assert fetch_files(cluster, publish_model(cluster, paths[1], "--files", tmp_path / "first")) == FILES
