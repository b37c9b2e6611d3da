"""Training continues bit for bit from an archive, in another cluster."""
# ruff: noqa: F811

import pytest

from tests.support.command import EXIT_REFUSED, EXIT_USAGE, wait_until
from tests.support.object_store import BUCKET
from tests.support.reference import assert_same_bits
from tests.test_archive import create_cluster, load_object, proxy, store  # noqa: F401
from tests.test_optimizer import ADAM, NESTEROV, Federation


def archive_two_steps(federation, prefix, optimizer):
    federation.run_round(federation.run_round(1, optimizer), optimizer)
    return federation.cluster.run_command("archive", f"s3://{BUCKET}/{prefix}").expect_success()["url"]


def continue_training(federation, reference, publish, optimizer):
    published = publish.wait_for_exit().expect_success()
    assert published["has_optimizer_state"]
    federation.expected_rounds[published["round"]] = reference
    return federation.run_round(federation.check_round(published["round"]), optimizer)


@pytest.mark.parametrize(
    ("optimizer", "options"), [(ADAM, {}), (NESTEROV, {"keep_rounds": 1}), (ADAM, {"output_dtype": "f32"})]
)
def test_training_continues_with_other_slices(create_cluster, tmp_path, optimizer, options):
    first, second = (Federation(create_cluster, tmp_path, slices=count, **options) for count in (3, 7))
    publish = second.cluster.start_command(
        "model", "publish", archive_two_steps(first, tmp_path.name, optimizer)
    )
    continue_training(second, first.expected_rounds[3], publish, optimizer)


def test_import_outlasts_the_loss_of_an_aggregator_and_the_leader(create_cluster, tmp_path):
    first, second = (
        Federation(create_cluster, tmp_path),
        Federation(create_cluster, tmp_path, max_ingress="500kB/s"),
    )
    publish = second.cluster.start_command("model", "publish", archive_two_steps(first, "loss", ADAM))
    status = wait_until(
        second.cluster.get_status, "import", lambda status: "optimizer state" in str(status["live_round"])
    )
    second.cluster.kill_nodes("aggregator-1", status["leader"])
    continue_training(second, first.expected_rounds[3], publish, ADAM)


def test_archive_keeps_the_number_of_adam_steps(create_cluster, tmp_path):
    federation = Federation(create_cluster, tmp_path)
    cluster, url = federation.cluster, archive_two_steps(federation, "steps", ADAM)
    continue_training(
        federation, federation.expected_rounds[3], cluster.start_command("model", "publish", url), ADAM
    )
    url = cluster.run_command("archive", f"s3://{BUCKET}/steps").expect_success()["url"]
    cluster.run_command("model", "publish", url).expect_success()
    assert [cluster.show_round(round_number)["imported_step_count"] for round_number in (5, 8)] == [2, 3]


def test_state_of_a_model_with_frozen_tensors_is_published(create_cluster, store, tmp_path):
    first, second = Federation(create_cluster, tmp_path), Federation(create_cluster, tmp_path)
    first.cluster.run_command(
        "model", "publish", tmp_path / "model.safetensors", freeze="large"
    ).expect_success()
    first.expected_rounds[2] = first.expected_rounds[1]
    first.start_submits(first.cluster.open_round(base=2, **ADAM), 2, ADAM)
    first.cluster.wait_for_commit(3)
    url = first.cluster.run_command("archive", f"s3://{BUCKET}/frozen").expect_success()["url"]
    second.cluster.run_command("model", "publish", url).expect_error(EXIT_USAGE, "first_moment/large")
    second.cluster.run_command("model", "publish", url, freeze="large").expect_success()
    second.cluster.run_command("archive", f"s3://{BUCKET}/frozen-copy").expect_success()
    for name in ("round-3.safetensors", "round-3.optimizer.safetensors"):
        expected = store.read_object(f"frozen/{name}")
        assert expected
        assert store.read_object(f"frozen-copy/{name}") == expected


@pytest.mark.parametrize("has_state", [False, True])
def test_failed_overwrite_leaves_the_weights_with_their_state(
    create_cluster, store, proxy, tmp_path, has_state
):
    def refuse_weights(request):
        if ".optimizer." in request.path:
            request.send_reply(*request.forward_request())
        else:
            request.send_failure(403, "AccessDenied")

    federation, stem = Federation(create_cluster, tmp_path), f"latest-{has_state}"
    cluster, url = federation.cluster, f"s3://{BUCKET}/{stem}.safetensors"
    archived = federation.run_round(federation.run_round(1, ADAM), ADAM)
    cluster.run_command("archive", url).expect_success()
    keys, upload_count = [f"{stem}.safetensors", f"{stem}.optimizer.safetensors"], store.count_open_uploads()
    expected = list(map(store.read_object, keys))
    cluster.run_command("model", "rollback", archived - 1 if has_state else 1).expect_success()
    cluster.environment["AWS_ENDPOINT_URL_S3"], proxy.faults["part"] = proxy.endpoint, [refuse_weights] * 1000
    cluster.run_command("archive", url, "--overwrite").expect_error(EXIT_REFUSED, "AccessDenied")
    assert [store.read_object(key) == content for key, content in zip(keys, expected, strict=True)] == [
        True
    ] * 2
    assert store.count_open_uploads() == upload_count


def test_state_must_belong_to_the_weights(create_cluster, store, tmp_path):
    federation = Federation(create_cluster, tmp_path)
    cluster, url = federation.cluster, archive_two_steps(federation, "pairs", ADAM)
    state = load_object(cluster, store, "pairs/round-3.optimizer.safetensors")
    reference = federation.expected_rounds[3]
    assert_same_bits(state["second_moment/layer.10.weight"], reference.moments["second", "layer.10.weight"])
    assert_same_bits(state["master_weights/layer.2.weight"], reference.master_weights["layer.2.weight"])

    paths = {round_number: cluster.fetch_round(round_number, ".safetensors") for round_number in (2, 3)}
    for path in paths.values():
        content = store.read_object("pairs/round-3.optimizer.safetensors")
        path.with_suffix(".optimizer.safetensors").write_bytes(content)
    cluster.run_command("model", "publish", paths[2]).expect_error(EXIT_USAGE, "--no-optimizer-state")
    published = cluster.run_command("model", "publish", paths[2], "--no-optimizer-state").expect_success()
    assert (published["round"], published["has_optimizer_state"]) == (4, False)
    publish = cluster.start_command("model", "publish", paths[3])
    round_number = continue_training(federation, reference, publish, ADAM)
    arguments = [f"--update={site}={path}" for site, path in federation.paths.items()]
    cluster.run_command("verify", round_number, *arguments).expect_success()

    cluster.run_command("schedule", "set", every="1h", base="latest", **ADAM).expect_success()
    cluster.run_command("model", "publish", url).expect_error(EXIT_REFUSED, "schedule clear")
    cluster.run_command("archive", url, "--overwrite", round=4).expect_success()
    assert store.read_object("pairs/round-3.optimizer.safetensors") is None


def test_state_is_found_beside_the_target_of_a_link(create_cluster, store, tmp_path):
    federation = Federation(create_cluster, tmp_path)
    archive_two_steps(federation, "link", NESTEROV)
    for name in ("round-3.safetensors", "round-3.optimizer.safetensors"):
        (tmp_path / name).write_bytes(store.read_object(f"link/{name}"))
    (link := tmp_path / "latest.safetensors").symlink_to("round-3.safetensors")
    publish = federation.cluster.start_command("model", "publish", link)
    continue_training(federation, federation.expected_rounds[3], publish, NESTEROV)


def test_rollback_to_the_weights_alone_continues_no_optimizer(create_cluster, tmp_path):
    federation = Federation(create_cluster, tmp_path)
    cluster, url = federation.cluster, archive_two_steps(federation, "rollback", ADAM)
    state_round = cluster.run_command("model", "publish", url).expect_success()["round"]
    base = cluster.run_command("model", "rollback", state_round - 1).expect_success()["round"]
    cluster.run_command("round", "open", base=base, **ADAM).expect_error(EXIT_USAGE, "state")
    cluster.open_round(base=state_round, **ADAM)


def test_archive_that_loses_a_race_leaves_no_state(create_cluster, proxy, tmp_path):
    federation = Federation(create_cluster, tmp_path)
    cluster, url = federation.cluster, f"s3://{BUCKET}/race.safetensors"
    state_round = federation.run_round(1, ADAM)
    cluster.environment["AWS_ENDPOINT_URL_S3"], results = proxy.endpoint, []

    def archive_weights(request):
        results.append(cluster.run_command("archive", url, round=1))
        request.send_reply(*request.forward_request())

    proxy.faults["completion"] = [archive_weights]
    cluster.run_command("archive", url, round=state_round).expect_error(EXIT_REFUSED, "--overwrite")
    assert results[0].expect_success()["written"]
    assert not cluster.run_command("model", "publish", url).expect_success()["has_optimizer_state"]
