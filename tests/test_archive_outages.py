"""`archive` while its store fails, and retention that waits for `archive --follow`."""
# ruff: noqa: F811

import json

import pytest

from tests.support.command import EXIT_REFUSED, EXIT_USAGE, FAILPOINTS_BINARY, wait_until
from tests.support.monitor import fetch_metrics
from tests.support.object_store import ACCESS_KEYS, BUCKET, SECRET_KEY
from tests.support.recovery import recover_after_all_reports, restore_coordinators, save_coordinators
from tests.test_archive import check_object, create_cluster, proxy, store  # noqa: F401


@pytest.fixture
def create_proxied_cluster(create_cluster, proxy, workload):
    def create_with_options(**options):
        cluster = create_cluster(workload.model_path, workload.sites, **options)
        cluster.environment["AWS_ENDPOINT_URL_S3"] = proxy.endpoint
        return cluster

    return create_with_options


def start_follower(cluster, url):
    follower = cluster.start_command("archive", url, "--follow")
    wait_until(lambda: cluster.get_status().get("archives"), "started archive")
    return follower


def list_kept_rounds(cluster):
    rounds = cluster.run_command("round", "list").expect_success()["rounds"]
    return sorted(shown["round"] for shown in rounds if not shown["is_deleted"])


def test_one_upload_outlasts_each_transient_failure(create_proxied_cluster, proxy, store, workload):
    cluster = create_proxied_cluster()
    workload.run_round(cluster)
    proxy.faults["part"] = [lambda request: request.send_failure(400, "RequestTimeout"), lambda request: None]
    proxy.faults["completion"] = [
        lambda request: request.send_failure(200, "InternalError"),
        lambda request: request.forward_request(),
        lambda request: request.send_failure(404, "NoSuchUpload"),
    ]
    cluster.run_command("archive", f"s3://{BUCKET}/transient.safetensors").expect_success()
    assert (proxy.upload_count, proxy.faults) == (
        1,
        {"probe": [], "creation": [], "part": [], "completion": []},
    )
    check_object(cluster, store, "transient.safetensors", workload)


def test_completion_may_send_whitespace_beyond_the_timeout(create_proxied_cluster, proxy, store, workload):
    cluster = create_proxied_cluster()
    workload.run_round(cluster)
    # The failpoint lowers the timeout to 3 s. A second attempt would be refused.
    cluster.binary, cluster.environment["FAILPOINTS"] = FAILPOINTS_BINARY, "short-store-timeout=return"
    proxy.faults["completion"] = [
        lambda request: request.send_after_whitespace(4),
        lambda request: request.send_failure(400, "InvalidPart"),
    ]
    cluster.run_command("archive", f"s3://{BUCKET}/slow.safetensors").expect_success()
    check_object(cluster, store, "slow.safetensors", workload)


@pytest.mark.parametrize("source", ["file", "process"])
def test_follower_loads_new_credentials(create_proxied_cluster, proxy, store, workload, tmp_path, source):
    cluster, path = create_proxied_cluster(), tmp_path / "credentials"

    def write_credentials(key):
        if source == "file":
            path.write_text(f"[default]\naws_access_key_id = {key}\naws_secret_access_key = {SECRET_KEY}\n")
        else:
            path.write_text(json.dumps({"Version": 1, "AccessKeyId": key, "SecretAccessKey": SECRET_KEY}))

    del cluster.environment["AWS_ACCESS_KEY_ID"], cluster.environment["AWS_SECRET_ACCESS_KEY"]
    if source == "file":
        cluster.environment["AWS_SHARED_CREDENTIALS_FILE"] = str(path)
    else:
        (tmp_path / "config").write_text(f'[default]\ncredential_process = cat "{path}"\n')
        cluster.environment["AWS_CONFIG_FILE"] = str(tmp_path / "config")
    write_credentials(ACCESS_KEYS[0])
    follower = start_follower(cluster, f"s3://{BUCKET}/{source}")
    workload.run_round(cluster)
    wait_until(follower.get_lines, "first round")
    write_credentials(ACCESS_KEYS[1])
    proxy.expired_key = ACCESS_KEYS[0]
    workload.run_round(cluster)
    lines = wait_until(follower.get_lines, "second round", lambda lines: len(lines) > 1)
    assert [line.get("round") for line in lines] == [1, 2]
    check_object(cluster, store, f"{source}/round-2.safetensors", workload)


def test_retention_waits_through_a_restore_and_a_refusing_store(
    create_proxied_cluster, proxy, store, workload
):
    cluster, url = create_proxied_cluster(keep_rounds=1), f"s3://{BUCKET}/outage"
    snapshots = save_coordinators(cluster)
    proxy.is_down = True
    start_follower(cluster, url).kill()
    for _ in range(3):
        workload.run_round(cluster)
    status = cluster.get_status()
    assert [(entry["next_round"], entry["retained_round_count"]) for entry in status["archives"]] == [(1, 2)]
    assert any(url in warning and "--stop" in warning for warning in status["warnings"])
    wait_until(
        lambda: fetch_metrics(cluster, cluster.get_leader()).get("shardfold_cluster_archive_lag_seconds"),
        "lag",
    )
    restore_coordinators(cluster, snapshots)
    recover_after_all_reports(cluster)
    assert list_kept_rounds(cluster) == [1, 2, 3]

    proxy.is_down = False
    proxy.faults["part"] = [lambda request: request.send_failure(403, "QuotaExceeded")]
    follower = start_follower(cluster, f"{url}/")
    lines = wait_until(follower.get_lines, "three rounds", lambda lines: len(lines) >= 4)
    assert [line.get("event") or line["round"] for line in lines] == ["retrying", 1, 2, 3]
    for round_number in (1, 2, 3):
        check_object(cluster, store, f"outage/round-{round_number}.safetensors", workload)


def test_retention_deletes_archived_rounds_until_the_stop(create_proxied_cluster, workload):
    cluster, url = create_proxied_cluster(keep_rounds=1), f"s3://{BUCKET}/current"
    assert cluster.run_command("archive", "s3://mistyped/current", "--follow").exit_code != 0
    assert cluster.get_status()["archives"] == []
    follower = start_follower(cluster, url)
    workload.run_round(cluster)
    workload.run_round(cluster)
    wait_until(lambda: list_kept_rounds(cluster), "deletion", lambda rounds: rounds == [2])
    cluster.run_command("archive", url, "--stop", site=1).expect_error(EXIT_REFUSED)
    cluster.run_command("archive", url, "--stop").expect_success()
    assert follower.wait_for_exit().expect_success()["stopped"]


def test_full_disks_name_the_archive_and_stop_frees_them(create_proxied_cluster, workload):
    cluster, url = create_proxied_cluster(keep_rounds=1, slices=8, disk_limit="1MB"), f"s3://{BUCKET}/full"
    start_follower(cluster, url).kill()
    wait_until(
        lambda: cluster.run_command("model", "publish", workload.model_path),
        "full disks",
        lambda result: result.exit_code != 0,
    ).expect_error(EXIT_REFUSED, url, "--stop")
    cluster.run_command("archive", f"{url}-mistyped", "--stop").expect_error(EXIT_USAGE, f"{url} at")
    cluster.environment = {}
    cluster.run_command("archive", url, "--stop").expect_success()
    wait_until(lambda: len(list_kept_rounds(cluster)) == 1, "deletion")
    cluster.wait_until_healthy()
    workload.run_round(cluster)
