"""A publish of an archive gets the weights, files and optimizer state of one round, or an error."""
# ruff: noqa: F811

import re

import pytest
from safetensors import safe_open
from safetensors.numpy import load, load_file, save_file

from tests.support.command import BINARY, EXIT_REFUSED, EXIT_USAGE, Process, wait_until
from tests.support.object_store import BUCKET
from tests.support.reference import assert_same_tensors
from tests.support.releases import get_release_binary
from tests.test_archive import create_cluster, proxy, store  # noqa: F401
from tests.test_model_changes import SITES, WEIGHTS, check_round, publish_model, save_updates  # noqa: F401
from tests.test_model_files import FILES, OTHER_FILES, fetch_files, paths, write_files  # noqa: F401

MANIFEST_KEY = "shardfold.archive"
SUFFIXES = (".safetensors", ".files.safetensors", ".optimizer.safetensors")


@pytest.fixture
def cluster(create_cluster, paths, proxy, tmp_path):
    """Round 1 has the update of site 1 and `FILES`."""
    cluster = create_cluster(paths[1], SITES, coordinators=1, aggregators=2)
    cluster.environment["AWS_ENDPOINT_URL_S3"] = proxy.endpoint
    publish_model(cluster, paths[1], "--files", write_files(tmp_path / "first", FILES))
    return cluster


@pytest.fixture
def url(tmp_path):
    return f"s3://{BUCKET}/{tmp_path.name}.safetensors"


def forward_request(request):
    request.send_reply(*request.forward_request())


def refuse_request(request):
    request.send_failure(403, "AccessDenied")


def run_release(release, cluster, *arguments):
    command = [get_release_binary(release), *arguments, "--profile", cluster.get_profile(), "--json"]
    return Process(command, cluster.environment).wait_for_exit()


def download_archive(store, tmp_path):
    """Returns the paths of the weights, the files and the optimizer state."""
    local_paths = [tmp_path / f"archive{suffix}" for suffix in SUFFIXES]
    for path, suffix in zip(local_paths, SUFFIXES, strict=True):
        if content := store.read_object(tmp_path.name + suffix):
            path.write_bytes(content)
    return local_paths


def remove_manifest(path):
    """Gives `path` the metadata that releases before 0.8.0 wrote."""
    with safe_open(path, "numpy") as file:
        metadata = {key: value for key, value in file.metadata().items() if key != MANIFEST_KEY}
    save_file({name: tensor.copy() for name, tensor in load_file(path).items()}, path, metadata or None)


@pytest.mark.parametrize("completed_count", [0, 1])
def test_concurrent_archives_leave_one_whole_round(cluster, paths, proxy, url, completed_count):
    """The second command runs when the first has completed `completed_count` of its two objects."""

    def archive_second_round(request):
        results[2] = cluster.run_command("archive", url, round=2)
        forward_request(request)

    publish_model(cluster, paths[2])
    results, proxy.faults["completion"] = {}, [forward_request] * completed_count + [archive_second_round]
    results[1] = cluster.run_command("archive", url, round=1)
    (winner,) = (number for number, result in results.items() if result.exit_code == 0)
    results[3 - winner].expect_error(EXIT_REFUSED, "--overwrite")
    publish_model(cluster, paths[1], "--no-files")
    restored = publish_model(cluster, url)
    assert fetch_files(cluster, restored) == FILES
    check_round(cluster, restored, load_file(paths[winner]))


def test_concurrent_overwrite_that_mixes_two_rounds_fails(cluster, paths, proxy, url):
    def archive_second_round(request):
        cluster.run_command("archive", url, "--overwrite", round=2).expect_success()
        forward_request(request)

    publish_model(cluster, paths[2])
    proxy.faults["completion"] = [forward_request, archive_second_round]
    cluster.run_command("archive", url, "--overwrite", round=1).expect_error(EXIT_REFUSED, "another command")


def test_interrupted_overwrite_is_refused_until_it_is_repeated(cluster, paths, proxy, url, tmp_path):
    cluster.run_command("archive", url).expect_success()
    publish_model(cluster, paths[2], "--files", write_files(tmp_path / "second", OTHER_FILES))
    proxy.faults["completion"] = [forward_request, refuse_request]
    cluster.run_command("archive", url, "--overwrite").expect_error(EXIT_REFUSED, "AccessDenied")
    cluster.run_command("model", "publish", url).expect_error(EXIT_USAGE, "was not archived with")
    cluster.run_command("archive", url, "--overwrite").expect_success()
    assert fetch_files(cluster, publish_model(cluster, url)) == OTHER_FILES


def test_sidecars_that_the_weights_do_not_list_are_ignored(cluster, paths, store, url, tmp_path):
    """An overwrite by a round without sidecars has ended before it deleted those of the old round."""
    cluster.run_round(paths, WEIGHTS, base=1, optimizer="sgd")
    cluster.run_command("archive", url).expect_success()
    download_archive(store, tmp_path)
    publish_model(cluster, paths[2], "--no-files")
    cluster.run_command("archive", url, "--overwrite").expect_success()
    restored = cluster.run_command("model", "publish", download_archive(store, tmp_path)[0]).expect_success()
    assert not restored["has_optimizer_state"]
    assert fetch_files(cluster, restored["round"]) == {}


def test_archive_without_files_keeps_no_files_unasked(cluster, paths, url, tmp_path):
    publish_model(cluster, paths[2], "--no-files")
    cluster.run_command("archive", url).expect_success()
    publish_model(cluster, paths[1], "--files", tmp_path / "first")
    cluster.run_command("model", "publish", url).expect_error(EXIT_USAGE, "without files", "--keep-files")
    assert fetch_files(cluster, publish_model(cluster, url, "--keep-files")) == FILES


def test_fetch_over_archived_weights_leaves_no_archive(cluster, store, url, tmp_path):
    cluster.run_command("archive", url).expect_success()
    weights_path, files_path, _ = download_archive(store, tmp_path)
    files_path.unlink()
    cluster.run_command("fetch", weights_path).expect_success()
    publish_model(cluster, weights_path)


def test_missing_sidecar_is_refused_unless_the_publish_does_without_it(cluster, paths, store, url, tmp_path):
    cluster.run_round(paths, WEIGHTS, base=1, optimizer="sgd")
    cluster.run_command("archive", url).expect_success()
    weights_path, *sidecar_paths = download_archive(store, tmp_path)
    options = []
    for path, option in zip(sidecar_paths, ["--keep-files", "--no-optimizer-state"], strict=True):
        path.unlink()
        refused = cluster.run_command("model", "publish", weights_path, *options)
        refused.expect_error(EXIT_USAGE, f"{path} is missing", option)
        options.append(option)
        assert fetch_files(cluster, publish_model(cluster, weights_path, *options)) == FILES


def test_archive_without_a_manifest_is_restored_only_with_its_own_files(cluster, paths, store, url, tmp_path):
    cluster.run_round(paths, WEIGHTS, base=1, optimizer="sgd")
    cluster.run_command("archive", url).expect_success()
    publish_model(cluster, paths[2], "--no-files")
    weights_path, *sidecar_paths = download_archive(store, tmp_path)
    remove_manifest(weights_path)
    cluster.run_command("model", "publish", weights_path).expect_error(EXIT_USAGE, "was not archived with")
    for path in sidecar_paths:
        remove_manifest(path)
    restored = cluster.run_command("model", "publish", weights_path).expect_success()
    assert restored["has_optimizer_state"]
    assert fetch_files(cluster, restored["round"]) == FILES


def test_archive_of_the_previous_release_counts_as_the_round(cluster, paths, url):
    cluster.run_round(paths, WEIGHTS, base=1, optimizer="sgd")
    run_release("0.7.0", cluster, "archive", url).expect_success()
    assert not cluster.run_command("archive", url).expect_success()["written"]
    publish_model(cluster, paths[2], "--no-files")
    restored = cluster.run_command("model", "publish", url).expect_success()
    assert restored["has_optimizer_state"]
    assert fetch_files(cluster, restored["round"]) == FILES


def test_interrupted_archive_of_the_previous_release_is_completed(cluster, proxy, url):
    proxy.faults["completion"] = [forward_request, refuse_request]
    run_release("0.7.0", cluster, "archive", url).expect_error(EXIT_REFUSED, "AccessDenied")
    assert cluster.run_command("archive", url).expect_success()["written"]
    assert fetch_files(cluster, publish_model(cluster, url)) == FILES


def test_release_without_the_step_count_archives_no_scheduled_round(cluster, paths, url):
    cluster.run_round(paths, WEIGHTS, base=1, optimizer="sgd", warmup_rounds=3)
    run_release("0.6.0", cluster, "archive", url).expect_error(EXIT_REFUSED, "0.7.0")


def test_earlier_release_restores_no_part_of_an_archive_that_it_cannot_read(cluster, paths, url):
    cluster.run_round(paths, WEIGHTS, base=1, optimizer="sgd", warmup_rounds=3, result_dtype="bf16")
    cluster.run_command("archive", url).expect_success()
    publish_model(cluster, paths[1], "--no-files")
    for release in ("0.6.0", "0.7.0"):
        refused = run_release(release, cluster, "model", "publish", url, "--new-layout")
        refused.expect_error(EXIT_REFUSED, "describes an archive")
    run_release("0.6.0", cluster, "model", "publish", url).expect_error(EXIT_REFUSED, "0.7.0 or later")


def test_outputs_of_a_model_that_took_the_entries_of_an_archive_are_no_archives(
    start_cluster, paths, tmp_path
):
    """Release 0.6.0 makes all metadata of `--like` the model's."""
    metadata = {"shardfold.result_dtype": "bf16", "format": "pt"}
    save_file(load_file(paths[1]), path := tmp_path / "archive.safetensors", metadata)
    cluster = start_cluster(path, SITES, binary=get_release_binary("0.6.0"), coordinators=1, aggregators=2)
    publish_model(cluster, path)
    cluster.binary = BINARY
    with safe_open(cluster.fetch_round(1, ".safetensors"), "numpy") as file:
        assert file.metadata() == {"format": "pt"}


def test_round_with_another_step_count_is_not_the_archived_one(cluster, paths, url):
    """Both rounds have the peak rate, so only the step count differs."""
    options = {"optimizer": "sgd", "warmup_rounds": 1, "base": 1}
    first, second = (cluster.run_round(paths, WEIGHTS, first_step=step, **options) for step in (4, 5))
    assert_same_tensors(
        *(load_file(cluster.fetch_round(number, ".safetensors")) for number in (first, second))
    )
    cluster.run_command("archive", url, round=first).expect_success()
    cluster.run_command("archive", url, round=second).expect_error(EXIT_REFUSED, "--overwrite")


def test_overwrite_deletes_no_object_of_another_writer(cluster, paths, store, url, tmp_path):
    store.write_object(key := f"{tmp_path.name}.optimizer.safetensors", b"own")
    cluster.run_command("archive", url, "--overwrite").expect_success()
    assert store.read_object(key) == b"own"
    check_round(cluster, publish_model(cluster, url), load_file(paths[1]))


def test_weights_of_an_unfinished_import_are_not_archived_as_a_whole_round(cluster, paths, url):
    cluster.run_round(paths, WEIGHTS, base=1, optimizer="sgd")
    cluster.run_command("archive", url).expect_success()
    weights_round = publish_model(cluster, url) - 1
    cluster.run_command("model", "rollback", weights_round).expect_success()
    cluster.run_command("archive", url, "--overwrite").expect_error(
        EXIT_USAGE, "without their optimizer state"
    )

    prefix = url.removesuffix(".safetensors")
    cluster.start_command("archive", prefix, "--follow", round=weights_round)
    wait_until(
        cluster.get_status,
        "an archive without a backlog",
        lambda status: [archive["unarchived_round_count"] for archive in status["archives"]] == [0],
    )
    weights_url = f"{prefix}/round-{weights_round}.safetensors"
    cluster.run_command("model", "publish", weights_url).expect_error(EXIT_USAGE, "--no-optimizer-state")
    publish_model(cluster, weights_url, "--no-optimizer-state")


def test_store_that_ignores_the_condition_of_a_completion_needs_overwrite(
    cluster, paths, proxy, store, url, tmp_path
):
    def ignore_condition(request):
        if request.command == "POST" and "If-None-Match" in request.headers:
            request.send_reply(
                200, [], b"<CompleteMultipartUploadResult><ETag>0</ETag></CompleteMultipartUploadResult>"
            )
        else:
            forward_request(request)

    proxy.faults["probe"] = [ignore_condition] * 1000
    prefix, key = url.removesuffix(".safetensors"), f"{tmp_path.name}/round-1"
    for options in ([], ["--follow"]):
        cluster.run_command("archive", prefix, *options).expect_error(
            EXIT_REFUSED, "does not honor it", "--overwrite"
        )
    assert [store.read_object(key + suffix) for suffix in SUFFIXES] == [None] * 3
    cluster.run_command("archive", prefix, "--overwrite").expect_success()
    assert_same_tensors(load(store.read_object(f"{key}.safetensors")), load_file(paths[1]))
    assert not cluster.run_command("archive", prefix).expect_success()["written"]


def test_responses_need_no_xml_namespace(cluster, paths, proxy, store, url, tmp_path):
    def remove_namespace(request):
        status, _, body = request.forward_request()
        assert b"xmlns" in body
        request.send_reply(status, [], re.sub(rb' xmlns="[^"]*"', b"", body))

    for kind in ("creation", "completion"):
        proxy.faults[kind] = [remove_namespace] * 1000
    cluster.run_command("archive", url).expect_success()
    assert_same_tensors(load_file(download_archive(store, tmp_path)[0]), load_file(paths[1]))
