"""Which copies a round needs, and what `status` and `fetch` say about them."""

import pytest

from tests.faults.stored_sums import count_copies
from tests.support.command import wait_until
from tests.support.disks import flip_bit
from tests.support.models import save_random_tensors

CONTENT_OFFSET = 4096


@pytest.fixture
def model_path(tmp_path):
    return save_random_tensors(tmp_path / "model.safetensors", adapter=125_000, base=125_000)


@pytest.fixture
def adapter_path(tmp_path):
    return save_random_tensors(tmp_path / "adapter.safetensors", adapter=125_000)


def test_pinned_round_keeps_the_third_copy_of_its_frozen_tensors(start_cluster, model_path, adapter_path):
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=3, slices=6, disk_limit="18MB")
    cluster.publish_models(model_path, 1, freeze="base")
    cluster.run_command("round", "pin", cluster.publish_models(adapter_path, 1)).expect_success()
    cluster.wait_for_third_copies()
    while not any(count == 2 for count in count_copies(cluster).values()):
        cluster.publish_models(model_path, 1, new_layout=True)
        wait_until(cluster.get_status, "third copy", lambda status: status["tolerated_failure_count"] == 2)
    counts = count_copies(cluster)
    assert (counts[1], counts[2]) == (3, 3), counts


def test_tolerated_failures_count_the_frozen_tensors_of_a_cold_round(start_cluster, model_path, adapter_path):
    """A cluster that has had 512 slices checks 2 cold rounds at a time."""
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=3, slices=512)
    cluster.publish_models(model_path, 1, freeze="base", slices=3)
    cluster.publish_models(adapter_path, 150)
    cluster.wait_for_third_copies()
    cluster.wipe_disk("aggregator-2")
    wait_until(cluster.get_status, "lost copies", lambda status: status["tolerated_failure_count"] == 1)
    start = cluster.spawn_nodes(["aggregator-2"])[0]
    wait_until(cluster.get_status, "third copies", lambda status: status["tolerated_failure_count"] == 2)
    assert count_copies(cluster)[1] == 3
    start.wait_for_exit().expect_success()


def test_third_copies_exceed_the_slice_limit_of_a_live_round(start_cluster, model_path):
    """Each aggregator may own and replicate 166 slices."""
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=3, slices=240, memory_limit="64MB")
    cluster.publish_models(model_path, 1)
    assert cluster.wait_for_third_copies()["tolerated_failure_count"] == 2


def test_fetch_of_a_quarantined_last_copy_is_retryable(start_cluster, model_path):
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=2, slices=1)
    cluster.publish_models(model_path, 1)
    cluster.kill_nodes("aggregator-0")
    cluster.wipe_disk("aggregator-1")
    (path,) = cluster.get_data_directory("aggregator-0").glob("sums/*")
    flip_bit(path, CONTENT_OFFSET)
    cluster.start_nodes("aggregator-0", "aggregator-1")
    error = cluster.run_command(
        "fetch", cluster.get_output_path(".safetensors"), leader_timeout="5s"
    ).last_line
    assert (error["error"], error["retryable"]) == ("unavailable", True)
    assert "damaged" in error["message"]
    flip_bit(path, CONTENT_OFFSET)
    cluster.wait_until_healthy()
    cluster.fetch_round(1, ".safetensors")


@pytest.mark.parametrize("is_pinned", [False, True], ids=["latest round", "pinned round"])
def test_scrub_of_a_long_history_delays_no_priority_round(start_cluster, model_path, is_pinned):
    """The cycle over all rounds never ends, as if the history were long."""
    cluster = start_cluster(model_path, [1], coordinators=1, aggregators=2, slices=1)
    cluster.kill_nodes("aggregator-0")
    cluster.start_nodes("aggregator-0", failpoints="aggregator-before-scrub-cycle=pause")
    cluster.run_command("round", "pin", cluster.publish_models(model_path, 1)).expect_success()
    cluster.publish_models(model_path, 2)
    cluster.wait_until_healthy()
    (path,) = cluster.get_data_directory("aggregator-0").glob(f"sums/round-{1 if is_pinned else 3}-*")
    flipped_bit = flip_bit(path, CONTENT_OFFSET)
    wait_until(lambda: not flipped_bit.is_present(), "repair", timeout_seconds=90)
