"""P3: an offer names one update, even when another has the same transfer checksum."""

import numpy as np
import pytest

from tests.support.collisions import apply_collision, prepare_collision
from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, FAILPOINTS_BINARY, wait_until


def wait_for_transfer(submit):
    wait_until(lambda: any(line.get("phase") == "transferring" for line in submit.get_lines()), "the offer")


def test_updates_with_equal_checksums_are_distinguished(start_cluster, tmp_path):
    first = np.ones(1024, np.float32)
    prepare_collision(first)
    second = first.copy()
    apply_collision(second)
    first_path, second_path = tmp_path / "first.npy", tmp_path / "second.npy"
    np.save(first_path, first)
    np.save(second_path, second)
    cluster = start_cluster(first_path, [1, 2], slices=1)
    round_number = cluster.run_round({1: first_path, 2: first_path})

    assert (
        cluster.submit_update(1, second_path, round_number).expect_error(EXIT_REFUSED)["error"] == "conflict"
    )
    updates = ["--update", f"1={second_path}", "--update", f"2={first_path}"]
    message = cluster.run_command("verify", round_number, *updates).expect_error(1)["message"]
    assert "not the one offered" in message and "site 1" in message


@pytest.mark.parametrize("checker", ["site", "restarted-site", "aggregators"])
@pytest.mark.parametrize("slice_count", [1, 100])
def test_file_that_changes_without_changing_its_checksum_stays_out_of_the_result(
    start_cluster, tmp_path, slice_count, checker
):
    """The change is in the last slice. The content hashes of 100 slices take several messages."""
    offered = np.ones(1024 * slice_count, np.float32)
    prepare_collision(offered[-1024:])
    paths = {site: tmp_path / f"update-{site}.npy" for site in (1, 2)}
    for path in paths.values():
        np.save(path, offered)
    options = {"slices": slice_count, "aggregators": 2, "coordinators": 1, "site_timeout": "10m"}
    cluster = start_cluster(paths[1], [1, 2], binary=FAILPOINTS_BINARY, **options)
    if checker == "restarted-site":
        cluster.environment["FAILPOINTS"] = "client-cache-any-update=return"
        cluster.environment["XDG_CACHE_HOME"] = str(tmp_path / "cache")
    elif checker == "aggregators":
        cluster.run_command("settings", "set", require_content_proof="true").expect_success()
        cluster.environment["FAILPOINTS"] = "client-skip-tag-check=return"
    round_number = cluster.open_round(min_sites=1)
    cluster.kill_nodes(*cluster.list_nodes("aggregator"))
    submits = {site: cluster.start_submit(site, path, round_number) for site, path in paths.items()}
    cluster.wait_for_offers(round_number, [1, 2])
    if checker == "restarted-site":
        submits[1].kill()
        submits[1] = cluster.start_submit(1, paths[1], round_number)
        wait_for_transfer(submits[1])
    apply_collision(np.load(paths[1], mmap_mode="r+")[-1024:])
    cluster.start_nodes(*cluster.list_nodes("aggregator"))
    submits[2].wait_for_exit().expect_success()
    committed = np.load(cluster.fetch_round(round_number))
    assert np.flatnonzero(committed != offered).tolist() == []
    assert submits[1].wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "dropped_bad_data"


def test_client_without_a_content_proof_resumes_an_offer_by_default(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1], aggregators=2, coordinators=1, binary=FAILPOINTS_BINARY)
    round_number = cluster.open_round(min_sites=1)
    cluster.kill_nodes("aggregator-1")
    first = workload.start_submit(cluster, 1, round_number)
    cluster.wait_for_offers(round_number, [1])
    first.kill()
    cluster.environment["FAILPOINTS"] = "client-omit-content-proof=return"
    resumed = workload.start_submit(cluster, 1, round_number)
    wait_for_transfer(resumed)
    cluster.start_nodes("aggregator-1")
    workload.check_commit(cluster, round_number, {1: resumed})


def test_client_without_a_content_proof_cannot_resume_an_offer_with_one(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1], aggregators=2, coordinators=1, binary=FAILPOINTS_BINARY)
    cluster.run_command("settings", "set", require_content_proof="true").expect_success()
    round_number, path = cluster.open_round(min_sites=1), workload.paths[1]
    cluster.kill_nodes("aggregator-1")
    first = cluster.start_submit(1, path, round_number)
    cluster.wait_for_offers(round_number, [1])
    cluster.environment["FAILPOINTS"] = "client-omit-content-proof=return"
    result = cluster.start_submit(1, path, round_number).wait_for_exit(60)
    assert result.expect_error(EXIT_REFUSED)["error"] == "upgrade_required"
    cluster.start_nodes("aggregator-1")
    first.wait_for_exit().expect_success()
    cluster.submit_update(1, path, round_number).expect_success()


def test_required_content_proof_refuses_a_client_without_one(start_cluster, workload):
    cluster = start_cluster(workload.model_path, workload.sites, coordinators=1, binary=FAILPOINTS_BINARY)
    settings = cluster.run_command("settings", "set", require_content_proof="true").expect_success()
    assert settings["is_content_proof_required"]
    round_number = cluster.open_round()
    cluster.environment["FAILPOINTS"] = "client-omit-content-proof=return"
    result = workload.start_submit(cluster, 1, round_number).wait_for_exit(60)
    assert result.expect_error(EXIT_REFUSED, "site 1", "0.5.0")["error"] == "upgrade_required"
    shown = cluster.show_round(round_number)
    assert (shown["offered"], [refusal["site"] for refusal in shown["refused"]]) == ([], [1])

    del cluster.environment["FAILPOINTS"]
    workload.check_commit(cluster, round_number, workload.start_submits(cluster, round_number))
    cluster.run_command("settings", "set", require_content_proof="false").expect_success()
    cluster.environment["FAILPOINTS"] = "client-omit-content-proof=return"
    workload.run_round(cluster)


def test_two_sums_under_one_name_abort_the_round(start_cluster, tmp_path):
    """The site does not check what it sends, and by default the aggregators check only the checksum."""
    update, update_path = np.ones(1024, np.float32), tmp_path / "update.npy"
    prepare_collision(update)
    np.save(update_path, update)
    cluster = start_cluster(
        update_path, [1], slices=1, aggregators=2, coordinators=1, binary=FAILPOINTS_BINARY
    )
    cluster.environment["FAILPOINTS"] = "client-skip-tag-check=return"
    round_number = cluster.open_round(min_sites=1)

    def wait_for_sum(node):
        wait_until(lambda: list(cluster.get_data_directory(node).glob("sums/*")), f"sum on {node}")

    cluster.kill_nodes("aggregator-1")
    submit = cluster.start_submit(1, update_path, round_number)
    wait_for_sum("aggregator-0")
    cluster.kill_nodes("aggregator-0")
    apply_collision(np.load(update_path, mmap_mode="r+"))
    cluster.start_nodes("aggregator-1")
    wait_for_sum("aggregator-1")
    cluster.start_nodes("aggregator-0")
    submit.wait_for_exit(60).expect_error(EXIT_ABORTED, "different sums of the same updates")
    committed = cluster.fetch_round(cluster.run_round({1: update_path}, min_sites=1))
    assert np.array_equal(np.load(committed), np.load(update_path))
