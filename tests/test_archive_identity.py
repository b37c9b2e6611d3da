"""Which object counts as a round, which archive a command names, and parts with many excerpts."""
# ruff: noqa: F811

import socket

import numpy as np
import pytest
from safetensors.numpy import load, save_file

from tests.support.command import (
    DEFAULT_TIMEOUT_SECONDS,
    EXIT_REFUSED,
    EXIT_UNAVAILABLE,
    EXIT_USAGE,
    wait_until,
)
from tests.support.object_store import BUCKET
from tests.support.reference import assert_same_tensors, generate_vector
from tests.test_archive import create_cluster, proxy, store  # noqa: F401

VECTOR = np.ones(4096, np.float32)


@pytest.fixture
def publish_model(create_cluster, tmp_path):
    def publish_with_options(model, aggregators=2, **options):
        save_file(model, path := tmp_path / "model.safetensors")
        cluster = create_cluster(path, [1], aggregators=aggregators, coordinators=1, **options)
        cluster.run_command("model", "publish", path).expect_success()
        return cluster

    return publish_with_options


def list_endpoints(cluster):
    return [archive["destination"]["endpoint"] for archive in cluster.get_status()["archives"]]


@pytest.mark.parametrize("has_layout_digest", [True, False])
def test_object_with_another_header_is_not_the_round(
    publish_model, store, proxy, tmp_path, has_layout_digest
):
    """The objects of release 0.3.0 have no digest of their header."""
    cluster, key = publish_model({"module.weight": VECTOR}), f"latest-{has_layout_digest}.safetensors"
    cluster.environment["AWS_ENDPOINT_URL_S3"], url = proxy.endpoint, f"s3://{BUCKET}/{key}"
    if not has_layout_digest:
        proxy.removed_headers.add("x-amz-meta-shardfold-layout-digest")
    assert [cluster.run_command("archive", url).expect_success()["written"] for _ in range(2)] == [
        True,
        False,
    ]
    for model in ({"weight": VECTOR}, {"weight": VECTOR.reshape(64, 64)}):
        save_file(model, path := tmp_path / "changed.safetensors")
        cluster.run_command("model", "publish", path, "--new-layout").expect_success()
        cluster.run_command("archive", url).expect_error(EXIT_REFUSED, "--overwrite")
        cluster.run_command("archive", url, "--overwrite").expect_success()
        assert_same_tensors(load(store.read_object(key)), model)


@pytest.mark.parametrize("trigger", ["creation", "completion"])
def test_object_that_appears_during_the_upload_is_not_replaced(
    publish_model, store, proxy, tmp_path, trigger
):
    """A withheld part would keep its aggregator's upload permit, which the other command needs."""
    cluster, key = publish_model({"weight": VECTOR}), f"best-{trigger}.safetensors"
    save_file({"weight": 2 * VECTOR}, path := tmp_path / "changed.safetensors")
    cluster.run_command("model", "publish", path).expect_success()
    cluster.environment["AWS_ENDPOINT_URL_S3"], url, results = proxy.endpoint, f"s3://{BUCKET}/{key}", []

    def archive_other_round(request):
        results.append(cluster.run_command("archive", url, round=2))
        request.send_reply(*request.forward_request())

    proxy.faults[trigger] = [archive_other_round]
    cluster.run_command("archive", url, round=1).expect_error(EXIT_REFUSED, "--overwrite")
    assert results[0].expect_success()["written"]
    assert_same_tensors(load(store.read_object(key)), {"weight": 2 * VECTOR})


@pytest.mark.parametrize(
    ("kind", "status", "code"),
    [
        ("probe", 501, "NotImplemented"),
        ("completion", 501, "NotImplemented"),
        ("completion", 400, "InvalidRequest"),
    ],
)
def test_store_without_conditional_writes_needs_overwrite(publish_model, store, proxy, kind, status, code):
    def answer_condition(request):
        if "If-None-Match" in request.headers:
            request.send_failure(status, code)
        else:
            request.send_reply(*request.forward_request())

    cluster, prefix = publish_model({"weight": VECTOR}), f"{kind}-{code}"
    cluster.environment["AWS_ENDPOINT_URL_S3"], url = proxy.endpoint, f"s3://{BUCKET}/{prefix}"
    proxy.faults[kind] = [answer_condition] * 1000
    for options in ([], ["--follow"]):
        cluster.run_command("archive", url, *options).expect_error(
            EXIT_REFUSED, "If-None-Match", "--overwrite"
        )
    assert store.read_object(f"{prefix}/round-1.safetensors") is None
    cluster.run_command("archive", url, "--overwrite").expect_success()
    assert_same_tensors(load(store.read_object(f"{prefix}/round-1.safetensors")), {"weight": VECTOR})
    assert not cluster.run_command("archive", url).expect_success()["written"]


def test_concurrent_commands_pass_the_check_of_the_store_and_leave_no_probe(publish_model, store):
    cluster = publish_model({"weight": VECTOR})
    urls = [f"s3://{BUCKET}/probed/{index}.safetensors" for index in range(6)]
    for command in [cluster.start_command("archive", url) for url in urls]:
        command.wait_for_exit().expect_success()
    assert store.read_object("probed/.shardfold-probe") is None


def test_credentials_that_cannot_test_the_store_need_overwrite(publish_model, proxy):
    cluster, url = publish_model({"weight": VECTOR}), f"s3://{BUCKET}/only.safetensors"
    cluster.environment["AWS_ENDPOINT_URL_S3"] = proxy.endpoint
    proxy.faults["probe"] = [lambda request: request.send_failure(403, "AccessDenied")] * 1000
    cluster.run_command("archive", url).expect_error(EXIT_REFUSED, ".shardfold-probe", "--overwrite")
    assert cluster.run_command("archive", url, "--overwrite").expect_success()["written"]


def test_upload_is_repeated_after_a_conflicting_request(publish_model, store, proxy):
    cluster = publish_model({"weight": VECTOR})
    cluster.environment["AWS_ENDPOINT_URL_S3"] = proxy.endpoint
    proxy.faults["completion"] = [lambda request: request.send_failure(409, "ConditionalRequestConflict")] * 6
    url = f"s3://{BUCKET}/repeated.safetensors"
    cluster.run_command("archive", url).expect_error(EXIT_UNAVAILABLE, "409")
    cluster.run_command("archive", url).expect_success()
    assert proxy.upload_count == 7
    assert_same_tensors(load(store.read_object("repeated.safetensors")), {"weight": VECTOR})


def test_model_of_many_small_slices_is_archived(publish_model, store):
    model = {"weight": generate_vector(0, 1_000_000)}
    cluster = publish_model(model, aggregators=3, slices=3072)
    cluster.run_command("archive", f"s3://{BUCKET}/small-slices").expect_success()
    assert_same_tensors(load(store.read_object("small-slices/round-1.safetensors")), model)


def test_slice_of_many_ranges_is_archived(publish_model, store):
    """Each second tensor moves to the end of the file, so each tensor is a range of its own."""
    model = {f"{index:05}": np.array(index, np.float32 if index % 2 else np.int64) for index in range(40_000)}
    publish_model(model, slices=1).run_command("archive", f"s3://{BUCKET}/ranges").expect_success()
    assert_same_tensors(load(store.read_object("ranges/round-1.safetensors")), model)


def test_retention_waits_before_the_first_request_to_the_store(publish_model):
    cluster = publish_model({"weight": VECTOR}, keep_rounds=1)
    with socket.create_server(("127.0.0.1", 0)) as silent_store:
        silent_store.settimeout(DEFAULT_TIMEOUT_SECONDS)
        cluster.environment["AWS_ENDPOINT_URL_S3"] = f"http://127.0.0.1:{silent_store.getsockname()[1]}"
        cluster.start_command("archive", f"s3://{BUCKET}/silent", "--follow", round=1)
        with silent_store.accept()[0]:
            cluster.run_command("model", "rollback", 1).expect_success()
            assert [archive["next_round"] for archive in cluster.get_status()["archives"]] == [1]


def test_retention_waits_for_an_extension_before_the_first_request_to_the_store(publish_model):
    cluster, url = publish_model({"weight": VECTOR}, keep_rounds=1), f"s3://{BUCKET}/extended"
    with socket.create_server(("127.0.0.1", 0)) as silent_store:
        silent_store.settimeout(DEFAULT_TIMEOUT_SECONDS)
        cluster.environment["AWS_ENDPOINT_URL_S3"] = f"http://127.0.0.1:{silent_store.getsockname()[1]}"
        follower = cluster.start_command("archive", url, "--follow", round=2)
        with silent_store.accept()[0]:
            follower.kill()
        assert [archive["next_round"] for archive in cluster.get_status()["archives"]] == [None]
        cluster.start_command("archive", url, "--follow", round=1)
        with silent_store.accept()[0]:
            cluster.run_command("model", "rollback", 1).expect_success()
            assert [archive["next_round"] for archive in cluster.get_status()["archives"]] == [1]


def test_refused_follower_leaves_a_started_archive_unchanged(publish_model, proxy):
    cluster, url = publish_model({"weight": VECTOR}), f"s3://{BUCKET}/refused"
    cluster.environment["AWS_ENDPOINT_URL_S3"], proxy.is_down = proxy.endpoint, True
    follower = cluster.start_command("archive", url, "--follow")
    wait_until(lambda: list_endpoints(cluster), "started archive")
    follower.kill()
    cluster.environment["AWS_SECRET_ACCESS_KEY"], proxy.is_down = "mistyped", False
    for first_round in (None, 2):
        cluster.run_command("archive", url, "--follow", round=first_round).expect_error(EXIT_REFUSED, "403")
        assert [archive["next_round"] for archive in cluster.get_status()["archives"]] == [1]


def test_repeated_stop_leaves_the_archive_in_another_store(publish_model, store, proxy):
    cluster, url = publish_model({"weight": VECTOR}), f"s3://{BUCKET}/two-stores"
    for endpoint in (store.http_endpoint, proxy.endpoint):
        cluster.environment["AWS_ENDPOINT_URL_S3"] = endpoint
        cluster.start_command("archive", url, "--follow", round=2)
    wait_until(lambda: len(list_endpoints(cluster)) == 2, "two archives")
    cluster.run_command("archive", url, "--stop").expect_success()
    cluster.run_command("archive", url, "--stop").expect_error(EXIT_USAGE, store.http_endpoint)
    assert list_endpoints(cluster) == [store.http_endpoint]


def test_follower_with_wrong_credentials_releases_no_round(publish_model):
    cluster, url = publish_model({"weight": VECTOR}), f"s3://{BUCKET}/wrong-credentials"
    cluster.environment["AWS_SECRET_ACCESS_KEY"] = "mistyped"
    cluster.run_command("archive", url, "--follow", round=2).expect_error(EXIT_REFUSED, "403", "--stop")
    cluster.run_command("archive", url, "--follow", round=9).expect_error(EXIT_REFUSED, "403")
    cluster.run_command("model", "rollback", 1).expect_success()
    assert [archive["next_round"] for archive in cluster.get_status()["archives"]] == [2]
