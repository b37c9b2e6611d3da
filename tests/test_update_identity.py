"""P3: an offer names one update, even when another has the same transfer checksum."""

import numpy as np
import pytest

from tests.support.command import EXIT_ABORTED, EXIT_REFUSED, FAILPOINTS_BINARY, wait_until

# The first and third 32-bit words of XXH3's default secret, which key one accumulator in two stripes.
SECRET_WORDS = (0x396CFEB8, 0x2C81017C)


def test_updates_with_equal_checksums_are_distinguished(start_cluster, tmp_path):
    """XXH3 multiplies odd words by even words XOR the secret. Where that is 0, two sign flips cancel."""
    first = np.ones(1024, np.float32)
    first.view(np.uint32)[[0, 16]] = SECRET_WORDS
    second = first.copy()
    second[[1, 17]] *= -1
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


@pytest.mark.parametrize("slice_count", [1, 100])
def test_file_that_changes_without_changing_its_checksum_stays_out_of_the_result(
    start_cluster, tmp_path, slice_count
):
    """The change is in the last slice. The content hashes of 100 slices take several messages."""
    offered = np.ones(1024 * slice_count, np.float32)
    offered[-1024:].view(np.uint32)[[0, 16]] = SECRET_WORDS
    paths = {site: tmp_path / f"update-{site}.npy" for site in (1, 2)}
    for path in paths.values():
        np.save(path, offered)
    cluster = start_cluster(paths[1], [1, 2], slices=slice_count, aggregators=2, coordinators=1)
    round_number = cluster.open_round(min_sites=1)
    cluster.kill_nodes(*cluster.list_nodes("aggregator"))
    submits = {site: cluster.start_submit(site, path, round_number) for site, path in paths.items()}
    cluster.wait_for_offers(round_number, [1, 2])
    np.load(paths[1], mmap_mode="r+")[-1024:][[1, 17]] *= -1
    cluster.start_nodes(*cluster.list_nodes("aggregator"))
    submits[2].wait_for_exit().expect_success()
    committed = np.load(cluster.fetch_round(round_number))
    assert np.flatnonzero(committed != offered).tolist() == []
    assert submits[1].wait_for_exit().expect_error(EXIT_REFUSED)["error"] == "dropped_bad_data"


def test_client_without_a_content_proof_cannot_resume_an_offer_with_one(start_cluster, workload):
    cluster = start_cluster(workload.model_path, [1], aggregators=2, coordinators=1, binary=FAILPOINTS_BINARY)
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
    """The site makes the offer of a client before 0.5.0, whose bytes are checked only by their checksum."""
    update, update_path = np.ones(1024, np.float32), tmp_path / "update.npy"
    update.view(np.uint32)[[0, 16]] = SECRET_WORDS
    np.save(update_path, update)
    cluster = start_cluster(
        update_path, [1], slices=1, aggregators=2, coordinators=1, binary=FAILPOINTS_BINARY
    )
    cluster.environment["FAILPOINTS"] = "client-omit-content-proof=return"
    round_number = cluster.open_round(min_sites=1)

    def wait_for_sum(node):
        wait_until(lambda: list(cluster.get_data_directory(node).glob("sums/*")), f"sum on {node}")

    cluster.kill_nodes("aggregator-1")
    submit = cluster.start_submit(1, update_path, round_number)
    wait_for_sum("aggregator-0")
    cluster.kill_nodes("aggregator-0")
    np.load(update_path, mmap_mode="r+")[[1, 17]] *= -1
    cluster.start_nodes("aggregator-1")
    wait_for_sum("aggregator-1")
    cluster.start_nodes("aggregator-0")
    submit.wait_for_exit(60).expect_error(EXIT_ABORTED, "different sums of the same updates")
    committed = cluster.fetch_round(cluster.run_round({1: update_path}, min_sites=1))
    assert np.array_equal(np.load(committed), np.load(update_path))
