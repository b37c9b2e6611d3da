"""The binary under test runs the cluster directories that each release wrote (tests/fixtures)."""

import fcntl
import json
import socket
import subprocess
import time
import tomllib
from collections.abc import Iterator
from pathlib import Path

import pytest
from safetensors.numpy import load_file

from tests.fixtures import STORED_OPTIMIZER, features
from tests.support.cluster import Cluster
from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, EXIT_USAGE, wait_until
from tests.support.narrowing import narrow_model
from tests.support.network import can_isolate_network
from tests.support.optimizer import ExpectedRound
from tests.support.recovery import recover_after_all_reports
from tests.support.reference import assert_same_tensors, compute_model_mean
from tests.test_backup import create_backup, restore_backup

FIXTURE_DIRECTORY = Path(__file__).with_name("fixtures")
# The archives that also have model changes and `outputs/`.
FULL_VERSIONS = [
    path.name.removesuffix(".tar.xz")
    for path in sorted(FIXTURE_DIRECTORY.glob("*[0-9].tar.xz"))
    if path.name != "0.1.0.tar.xz"
]
VERSIONS = ["0.1.0", "0.1.0-live", "0.2.0-live", *FULL_VERSIONS]
FEATURE_VERSIONS = [
    path.name.removesuffix(".tar.xz") for path in sorted(FIXTURE_DIRECTORY.glob("*-features.tar.xz"))
]
TEST_DURATION_SECONDS = 3600


def can_bind_addresses(cluster: Cluster) -> bool:
    configs = [tomllib.loads(path.read_text()) for path in cluster.directory.glob("nodes/*/config.toml")]
    for address in [value for config in configs for key, value in config.items() if key.endswith("listen")]:
        host, port = address.rsplit(":", 1)
        try:
            socket.create_server((host, int(port))).close()
        except OSError:
            return False
    return True


@pytest.fixture(params=VERSIONS)
def stored_cluster(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[Cluster]:
    """A stopped copy of a stored cluster. Without a network namespace, one copy runs at a time."""
    archive_path = FIXTURE_DIRECTORY / f"{request.param}.tar.xz"
    subprocess.run(["tar", "--extract", "--file", archive_path, "--directory", tmp_path], check=True)
    cluster = Cluster(tmp_path / "cluster", isolated=can_isolate_network())
    with archive_path.open("rb") as archive:
        if not cluster.network:
            fcntl.flock(archive, fcntl.LOCK_EX)
            wait_until(lambda: can_bind_addresses(cluster), "release of the addresses in the stored log")
        yield cluster
        cluster.close()


def renew_certificates(cluster):
    profiles = [cluster.get_profile(), *cluster.directory.glob("sites/*.toml")]
    profiles += cluster.directory.parent.glob("outputs/evaluator-*.toml")
    files = [("--profile", path) for path in profiles]
    files += [("--config", path) for path in cluster.directory.glob("nodes/*/config.toml")]
    for option, path in files:
        renewal = cluster.spawn("renew", option, path, "--authority", cluster.directory / "authority.toml")
        renewal.wait_for_exit().expect_success()


def prepare_stored_cluster(cluster):
    """Starts the nodes, with the stored certificates while those are valid."""
    manifest = json.loads((cluster.directory.parent / "manifest.json").read_text())
    if not are_certificates_valid(manifest):
        renew_certificates(cluster)
    cluster.start_nodes(*cluster.list_nodes())
    cluster.wait_until_healthy()
    return cluster


def are_certificates_valid(manifest):
    return manifest["valid_from"] <= time.time() <= manifest["valid_until"] - TEST_DURATION_SECONDS


@pytest.mark.parametrize("certificates", ["stored", "renewed"])
def test_fetch_stored_rounds_and_commit_a_new_one(stored_cluster, tmp_path, certificates):
    cluster = stored_cluster
    manifest = json.loads((tmp_path / "manifest.json").read_text())
    if certificates == "renewed":
        renew_certificates(cluster)
    elif not are_certificates_valid(manifest):
        pytest.skip("the stored certificates are not valid at the current time")
    paths = {site: tmp_path / f"updates/site-{site}.safetensors" for site in (1, 2, 3)}

    def check_round(round_number, weights):
        assert cluster.show_round(round_number)["accepted"] == sorted(weights)
        expected = compute_model_mean({site: load_file(paths[site]) for site in weights}, weights)
        assert_same_tensors(load_file(cluster.fetch_round(round_number, ".safetensors", site=2)), expected)

    cluster.start_nodes(*cluster.list_nodes())
    cluster.wait_until_healthy()
    # Round 1 and its pin are in the snapshots. Round 2 and the revocation are in the log entries after them.
    for round_number in (1, 2):
        weights = manifest["weights"][str(round_number)]
        check_round(round_number, {int(site): weight for site, weight in weights.items()})
    assert cluster.show_round(1)["is_pinned"]
    assert cluster.run_command("round", "list", site=4).expect_error(EXIT_REFUSED)["error"] == "unauthorized"

    cluster.run_command(
        "verify", 1, *(f"--update={site}={path}" for site, path in paths.items())
    ).expect_success()
    if "live_round" in manifest:
        if manifest.get("release", "0.1.0") not in ("0.1.0", "0.2.0"):
            # A round stays live across releases of one protocol.
            cluster.run_command("round", "abort", manifest["live_round"]).expect_success()
        resubmitted = cluster.submit_update(3, paths[3], manifest["live_round"])
        resubmitted.expect_error(EXIT_ABORTED)
        cluster.spawn(
            "enroll", manifest["token"], "--output", cluster.get_profile(9)
        ).wait_for_exit().expect_success()
        cluster.fetch_round(2, ".safetensors", site=9)
    if base := manifest.get("stepped_round"):
        expected = ExpectedRound(load_file(cluster.fetch_round(2, ".safetensors")))
        for site in (1, 2):
            expected = expected.apply_step({site: load_file(paths[site])}, {site: 1}, **STORED_OPTIMIZER)
        round_number = cluster.open_round([2], min_sites=1, base=base, **STORED_OPTIMIZER)
        cluster.submit_update(2, paths[2], round_number, base=base).expect_success()
        assert_same_tensors(load_file(cluster.fetch_round(round_number, ".safetensors")), expected.result)

    if "inputs" in manifest:
        actions = manifest["records"]["actions"]
        assert (
            select_stored_keys(cluster.run_command("audit", "actions").lines[: len(actions)], actions)
            == actions
        )
        check_stored_outputs(cluster, manifest)
        return
    weights, round_number = {1: 11, 2: 13, 3: 17}, manifest.get("live_round", 2) + (2 if base else 1)
    assert cluster.run_round(paths, weights, optimizer="none") == round_number
    check_round(round_number, weights)


def check_stored_outputs(cluster, manifest):
    """Everything that the release produced is unchanged and verifies, and its optimizer state continues."""
    directory, base = cluster.directory.parent, manifest["live_round"] - 1
    paths = {site: directory / f"updates/site-{site}.safetensors" for site in (1, 2, 3)}
    results = {
        number: load_file(directory / f"outputs/round-{number}.safetensors") for number in range(1, base + 1)
    }
    for number, expected in results.items():
        assert_same_tensors(load_file(cluster.fetch_round(number, ".safetensors", site=1)), expected)
    for number, inputs in manifest["inputs"].items():
        updates = (f"--update={site}={directory / path}" for site, path in inputs.items())
        cluster.run_command("verify", number, *updates).expect_success()
    records = cluster.run_command("audit", "rounds").lines[:base]
    for stored, record in zip(manifest["records"]["rounds"], records, strict=True):
        assert select_stored_keys(record, stored) == stored
    cluster.run_command("receipt", "get", 1, directory / "receipt.json", site=1).expect_success()
    for path in (directory / "outputs/receipt.json", directory / "receipt.json"):
        cluster.run_command("receipt", "verify", path, update=paths[1], site=1).expect_success()

    expected = ExpectedRound(results[2])
    for site in paths:
        if site == 2 and manifest["release"] == "0.2.0":
            # That release took the gradient from the unrounded base.
            expected.result |= expected.master_weights
        expected = expected.apply_step({site: load_file(paths[site])}, {site: 1}, **STORED_OPTIMIZER)
    round_number = cluster.open_round([3], min_sites=1, base=base, **STORED_OPTIMIZER)
    cluster.submit_update(3, paths[3], round_number, base=base).expect_success()
    assert_same_tensors(load_file(cluster.fetch_round(round_number, ".safetensors")), expected.result)

    published = cluster.run_command("model", "publish", directory / "outputs/archive.safetensors")
    output_path = cluster.fetch_round(published.expect_success()["round"], ".safetensors")
    assert_same_tensors(load_file(output_path), results[base])
    cluster.run_command("round", "delete", 3).expect_error(EXIT_REFUSED, "frozen tensors")
    for number in (4, 3):
        cluster.run_command("round", "delete", number).expect_success()


def select_stored_keys(value, stored):
    """Removes the keys that later releases have added to a record."""
    if isinstance(stored, dict):
        return {key: select_stored_keys(value[key], stored[key]) for key in stored}
    if isinstance(stored, list):
        return [select_stored_keys(*pair) for pair in zip(value, stored, strict=True)]
    return value


@pytest.mark.parametrize("stored_cluster", FULL_VERSIONS, indirect=True)
def test_stored_backup_is_restored_and_recovered(stored_cluster, tmp_path):
    cluster, manifest = stored_cluster, json.loads((tmp_path / "manifest.json").read_text())
    if not are_certificates_valid(manifest):
        renew_certificates(cluster)
    for node in cluster.list_nodes("coordinator"):
        restore_backup(cluster, tmp_path / "outputs/coordinators.backup", node, "--replace").expect_success()
    cluster.spawn_nodes(cluster.list_nodes())
    recover_after_all_reports(cluster)
    cluster.wait_until_healthy()
    check_stored_outputs(cluster, manifest)


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("stored_cluster", FEATURE_VERSIONS, indirect=True)
def test_stored_features_are_unchanged_and_their_schedule_continues(stored_cluster, tmp_path, is_restored):
    cluster, outputs = stored_cluster, tmp_path / "outputs"
    manifest = json.loads((tmp_path / "manifest.json").read_text())
    if not are_certificates_valid(manifest):
        renew_certificates(cluster)
    if is_restored:
        for node in cluster.list_nodes("coordinator"):
            restore_backup(cluster, outputs / "coordinators.backup", node, "--replace").expect_success()
        cluster.spawn_nodes(cluster.list_nodes())
        recover_after_all_reports(cluster)
    else:
        cluster.start_nodes(*cluster.list_nodes())
    cluster.wait_until_healthy()
    for command, stored in manifest["outputs"].items():
        # A restore loses the record of readers.
        if command != "audit readers" or not is_restored:
            lines = features.read_lines(cluster, command)[: len(stored)]
            if command == "audit readers" and manifest["release"] != "0.7.0":
                # The coordinators know that they run on a copy.
                stored = [record | {"is_complete": False} for record in stored]
            assert select_stored_keys(lines, stored) == stored, command

    paths = features.list_update_paths(tmp_path)
    frozen = {"backbone": load_file(tmp_path / "updates/model.safetensors")["backbone"]}
    expected = ExpectedRound({"adapter": load_file(tmp_path / "updates/model.safetensors")["adapter"]})

    def check_step(shown, learning_rate):
        updates = {site: narrow_model(load_file(paths[site]), "mxfp8") for site in shown["invited"]}
        options = features.OPTIMIZER | {"learning_rate": learning_rate, "result_dtype": "bf16"}
        stepped = expected.apply_step(updates, features.WEIGHTS, **options)
        assert_same_tensors(
            load_file(cluster.fetch_round(shown["round"], ".safetensors")), stepped.result | frozen
        )
        arguments = [f"--update={site}={paths[site]}" for site in shown["invited"]]
        cluster.run_command("verify", shown["round"], *arguments).expect_success()
        return stepped

    for number, learning_rate in zip(manifest["stepped_rounds"], [0.25, 0.5], strict=True):
        expected = check_step(shown := cluster.show_round(number), learning_rate)
        site = shown["accepted"][0]
        receipt_path = outputs / f"receipt-{number}.json"
        cluster.run_command("receipt", "verify", receipt_path, update=paths[site], site=site).expect_success()
    archived = expected.result | frozen
    shown = features.run_scheduled_round(cluster, max(manifest["stepped_rounds"]))
    assert (shown["round"] == manifest["live_round"]) != is_restored
    expected = check_step(shown, 0.75)
    features.stop_schedule(cluster, shown["round"])

    reader_profile = outputs / "evaluator-1.toml"
    refused = cluster.run_command("round", "open", profile=reader_profile)
    assert refused.expect_error(EXIT_REFUSED)["error"] == "unauthorized"
    cluster.run_command("fetch", tmp_path / "refused", site=4).expect_error(EXIT_REFUSED, "read_access")
    cluster.run_command("fetch", tmp_path / "stored", profile=reader_profile).expect_success()
    cluster.run_command("model", "publish", outputs / "archive.safetensors", no_files=True).expect_success()
    published = cluster.run_command("model", "publish", outputs / "archive.safetensors").expect_success()
    assert cluster.show_round(published["round"])["learning_rate_step_count"] == 2
    assert_same_tensors(load_file(cluster.fetch_round(published["round"], ".safetensors")), archived)
    cluster.run_command("fetch", tmp_path / "imported").expect_success()
    for name in ("stored", "imported"):
        assert (tmp_path / name / "config.json").read_text() == features.CONFIG_TEXT


@pytest.mark.parametrize("stored_cluster", ["0.2.0-crashed"], indirect=True)
def test_state_that_crashed_every_leader_runs_again(stored_cluster, tmp_path):
    """A recovery by 0.2.0 gave round 3 the slice count of round 2, and the live round 4 steps from it."""
    cluster = prepare_stored_cluster(stored_cluster)
    cluster.run_command("round", "wait", 4).expect_error(EXIT_ABORTED, "upgraded")
    wait_until(
        lambda: cluster.run_command("fetch", cluster.get_output_path(".safetensors"), round=3).exit_code == 0,
        "repair of the model",
        timeout_seconds=30,
    )
    cluster.run_command("round", "open", base=3, optimizer="nesterov").expect_error(
        EXIT_USAGE, "another model"
    )
    cluster.run_command("model", "rollback", 3).expect_error(EXIT_USAGE, "another model")
    base = cluster.run_command("model", "publish", cluster.fetch_round(3, ".safetensors")).expect_success()[
        "round"
    ]
    paths = {site: tmp_path / f"updates/site-{site}.safetensors" for site in (1, 2, 3)}
    # Round 2 is the update of site 1.
    round_number = cluster.run_round(paths, allow_unchanged=True, base=base, optimizer="none")
    updates = [f"--update={site}={path}" for site, path in paths.items()]
    for number in (3, round_number):
        cluster.run_command("verify", number, *updates).expect_success()


@pytest.mark.parametrize("stored_cluster", ["0.2.0"], indirect=True)
def test_upgraded_directories_have_formats_that_earlier_releases_refuse(stored_cluster):
    """Releases 0.1.0 and 0.2.0 accept only the format version 1 of each record."""
    cluster = prepare_stored_cluster(stored_cluster)
    assert (cluster.get_data_directory("aggregator-0") / "disk").read_bytes()[8] > 1
    # A backup has the coordinators' record format, after a magic number and a length.
    assert create_backup(cluster).read_bytes()[24] > 1


@pytest.mark.parametrize("stored_cluster", ["0.2.0-renamed"], indirect=True)
def test_upgrade_repairs_the_model_of_a_round_if_the_log_still_has_the_merge(stored_cluster):
    """Round 2 renamed the tensor in the lost log, and round 3 of the restored log got that model."""
    cluster = prepare_stored_cluster(stored_cluster)

    def list_tensor_names(round_number):
        return list(load_file(cluster.fetch_round(round_number, ".safetensors")))

    wait_until(lambda: list_tensor_names(3) == ["original"], "repair of the model")
    assert "another model" not in str(cluster.get_status()["warnings"])
    assert [list_tensor_names(number) for number in (1, 2)] == [["original"], ["renamed"]]


@pytest.mark.parametrize("stored_cluster", ["0.2.0-renamed-upgraded"], indirect=True)
def test_status_names_a_round_whose_model_a_merge_may_have_changed(stored_cluster):
    """This is `0.2.0-renamed` after a start with release 0.5.0, whose snapshots follow the merge."""
    cluster, expected = prepare_stored_cluster(stored_cluster), "tensor names of another model: 3;"
    wait_until(cluster.get_status, "warning", lambda status: expected in str(status["warnings"]))
    cluster.run_command("round", "delete", 3).expect_success()
    assert expected not in str(cluster.get_status()["warnings"])


@pytest.mark.parametrize("stored_cluster", ["0.2.0-diverged"], indirect=True)
def test_merge_keeps_the_settings_that_only_a_lost_log_without_actions_has_changed(stored_cluster, tmp_path):
    """Both logs served under 0.2.0.

    The lost one set the site timeout, and `max_weight` 9 for site 1 and 6 for site 3.
    The restored one then set 7 for site 2 and 5 for site 3.
    """
    cluster = stored_cluster
    if not are_certificates_valid(json.loads((tmp_path / "manifest.json").read_text())):
        renew_certificates(cluster)
    cluster.spawn_nodes(cluster.list_nodes())
    recover_after_all_reports(cluster)
    assert cluster.run_command("settings", "show").expect_success()["site_timeout_ms"] == 21_000
    sites = cluster.run_command("site", "list").expect_success()["sites"]
    assert [site["max_weight"] for site in sites] == [9, 7, 5]
